// No page shows old or misplaced rows as if they were right.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { browse, engine, sql } from "./rig.js";

const PORT = 17_000;
const CLUSTER_PORT = 17_100;

test("a view is listed in its order, and under its own headings after a swap", async (t) => {
  const { origin } = await engine(t, PORT, `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`);
  await sql(
    origin,
    `CREATE TYPE severity AS ENUM ('low', 'medium', 'high');
    CREATE TABLE routes (route text, delay interval, severity severity, late bigint, mark text);
    INSERT INTO routes VALUES ('Bath', '1 hour', 'low', 9007199254740992, 'a'),
      ('Leeds', '23 hours', 'medium', 9007199254740993, '\uff5e'), ('York', '2 days', 'high', 9007199254740994, '\u{1f69a}')`,
  );
  const { page } = await browse(t, origin);
  const texts = (selector) => page.locator(`table.rows ${selector}`).allTextContents();
  const orders = ["delay", "severity", "late", "mark"].map((column) => `route, ${column} FROM routes ORDER BY 2 DESC`);
  for (const [at, query] of [...orders, "route FROM routes ORDER BY late DESC"].entries()) {
    await sql(origin, `CREATE MATERIALIZED VIEW v${at} AS SELECT ${query}`);
    await page.goto(`${origin}/#sql/v${at}`);
    await page
      .locator(".fill")
      .filter({ hasText: `v${at}` })
      .getByRole("cell", { name: "York" })
      .waitFor();
    assert.deepEqual(await texts("td:first-child"), ["York", "Leeds", "Bath"], query);
  }

  await sql(
    origin,
    `CREATE MATERIALIZED VIEW board AS SELECT 'old value' AS old_heading;
    CREATE MATERIALIZED VIEW next AS SELECT 'new value' AS new_heading`,
  );
  await page.goto(`${origin}/#sql/board`);
  await page.getByRole("cell", { name: "old value" }).waitFor();
  await sql(origin, "ALTER MATERIALIZED VIEW board RENAME TO former; ALTER MATERIALIZED VIEW next RENAME TO board");
  // The page opens the view once more when it learns of the new definition, so the value and its heading are read at once.
  const headings = await page
    .locator("table.rows", { has: page.getByRole("cell", { name: "new value" }) })
    .textContent();
  assert.match(headings, /new_heading/);
});

test("pages turn stale and stay so, whichever role is paused or dead", async (t) => {
  const folder = await mkdtemp(`${tmpdir()}/deltaflow-console-`);
  const env = { ...process.env, DELTAFLOW_TOKEN: undefined };
  const cluster = (verb, ...flags) =>
    promisify(execFile)(process.env.DELTAFLOW, ["cluster", verb, folder, ...flags], { env });
  const listing = async () => JSON.parse(await readFile(`${folder}/cluster.json`));
  t.after(() => cluster("down").finally(() => rm(folder, { recursive: true, force: true })));
  await cluster("up", "--nodes=12", "--threads=1", `--base-port=${CLUSTER_PORT}`);
  const origin = `http://${(await listing()).http[0]}`;
  await sql(
    origin,
    `CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 6000);
    CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM t; CREATE MATERIALIZED VIEW large AS TABLE t`,
  );
  const open = async (place) => (await browse(t, `${origin}/#${place}`)).page;
  const [small, large, views] = [await open("sql/small"), await open("sql/large"), await open("views")];

  for (const signal of ["SIGSTOP", "SIGKILL"]) {
    for (const role of ["sequencer", "store", "worker", "gateway"]) {
      await t.test(`every ${role} gets ${signal}`, async () => {
        const looksRight = [
          small.locator(".fill:not(.stale) td").first(),
          large.locator(".fill:not(.stale) td").first(),
          views.locator("main:not(.stale) td.good").first(),
        ];
        for (const cell of looksRight) await cell.waitFor();
        const nodes = (await listing()).nodes.filter((node) => node.role === role);
        nodes.forEach(({ pid }) => process.kill(pid, signal));
        try {
          for (const cell of looksRight) await cell.waitFor({ state: "detached" });
          const unknown = (label) => views.locator(".tiles > *", { hasText: label }).getByText("–").waitFor();
          if (role === "worker") await Promise.all(["Memory", "Cores", "Changes a second"].map(unknown));
          // A busy machine makes a page stale too, so this waits until whatever was under way has arrived.
          await sleep(4000);
          for (let look = 0; look < 20; look += 1) {
            assert.equal(await looksRight[0].count(), 0, "a view that stands still is shown as live");
            await sleep(100);
          }
        } finally {
          if (signal === "SIGSTOP") nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
          await cluster("up");
        }
      });
    }
  }
});
