// The pages say the truth about views, what they cost, and where their rows come from and go.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { browse, engine, picture, sql } from "./rig.js";

const PORT = 17_960;

test("what the pages say of views", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`;
  const { origin, child } = await engine(t, PORT, flags, { DELTAFLOW_TOKEN: "sesame" });
  const run = (script) => sql(origin, script, "sesame");
  await run(`CREATE TABLE doors (n int); INSERT INTO doors VALUES (1);
    CREATE TABLE hubs (hub_id int, name text, region text);
    CREATE TABLE scans (parcel_id int, hub_id int, kind text, scanned_at timestamptz NOT NULL)
      WITH (append_only = true, event_time = 'scanned_at', lateness = '4 hours', retention = '8 hours');
    INSERT INTO scans VALUES (7, 1, 'delivered', now());
    CREATE MATERIALIZED VIEW board_hubs AS SELECT kind, count(*) FROM scans GROUP BY kind;
    CREATE MATERIALIZED VIEW board_hours AS SELECT date_trunc('hour', scanned_at), count(*) FROM scans GROUP BY 1;
    ${["routes", "news"].map((it) => `CREATE MATERIALIZED VIEW board_${it} AS TABLE hubs`).join(";")}`);
  const { page } = await browse(t, origin);
  const see = (text) => page.getByText(text).first().waitFor();
  const open = (place) => page.goto(`${origin}/#${place}`);
  async function signIn(token) {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
    await page.getByRole("button", { name: "Sign out" }).waitFor();
  }
  await signIn("sesame");

  await t.test("a comment in a view's query is shown as it was written", async () => {
    const query = "SELECT n FROM doors\n-- WHERE n <> 0\nORDER BY n";
    await run(`CREATE MATERIALIZED VIEW commented AS ${query}`);
    await open("views/commented");
    assert.equal(await page.locator("pre.panel").textContent(), query);
  });

  await t.test("no page scrolls sideways on a phone", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    for (const [place, sign] of [
      ["track/7", "td"],
      ["sql/commented", "td"],
      ["lineage", ".stage"],
      ["views/commented", "td"],
    ]) {
      await open(place);
      await page.locator(`main:has(${sign}).${{ l: "single", v: "detail", s: "sql", t: "track" }[place[0]]}`).waitFor();
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390, place);
    }
    await page.setViewportSize({ width: 1440, height: 810 });
  });

  await t.test("a watched view that is dropped leaves a note", async () => {
    await open("sql/commented");
    await page.locator(".sql .freshness").waitFor();
    await run("DROP MATERIALIZED VIEW commented");
    await see('There is no materialized view "commented" to watch');
  });

  await t.test("the list of completions leaves the Run button free", async () => {
    await page.getByLabel("SQL").fill("\n".repeat(5));
    await page.getByLabel("SQL").pressSequentially("s");
    await page.getByRole("option").first().waitFor();
    const list = await page.getByRole("listbox").boundingBox();
    assert.ok(list.y + list.height <= (await page.getByRole("button", { name: "Run" }).boundingBox()).y);
  });

  await t.test("a plan shows a filter that is costly", async () => {
    await run(`CREATE TABLE texts (t text);
      CREATE MATERIALIZED VIEW hashed AS SELECT t FROM texts WHERE md5(repeat(t, 1000)) LIKE '000%'`);
    await open("views/hashed");
    const costly = page.locator(".operator", { hasText: /^Map/ }).filter({ hasNotText: "0.00 cores" });
    for (let batch = 0; batch < 300 && !(await costly.count()); batch++) {
      await run("INSERT INTO texts SELECT 'parcel ' || generate_series(1, 2000); SELECT count(*) FROM hashed");
    }
    await page.locator(".operator", { hasText: /^Map/ }).first().waitFor();
  });

  await t.test("an archive is called one, and has an arrow to its table", async () => {
    await run(`CREATE MATERIALIZED VIEW hours AS SELECT window_start AS hour, count(*)
        FROM TUMBLE(scans, scanned_at, '1 hour') GROUP BY window_start, window_end;
      CREATE SINK hourly FROM hours INTO ARCHIVE`);
    await open("sinks");
    await page.getByRole("cell", { name: "Archive hourly_archive" }).waitFor();
    await page.locator(".stage.table", { hasText: "hourly_archive" }).waitFor();
    await picture(page, "archive");
    await run("DROP SINK hourly");
  });

  await t.test("the board's marks outlast a visit to another page", async () => {
    await open("board");
    await see("delivered");
    await run("INSERT INTO scans VALUES (8, 1, 'sorted', now() - interval '3 hours')");
    await see("corrected +1");
    await open("tables");
    await page.locator(".board").waitFor({ state: "detached" });
    await open("board");
    await see("corrected +1");
  });

  await t.test("no page calls a view live while its source cannot reach its broker", async (t) => {
    const broker = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
    await once(broker, "listening");
    t.after(() => broker.close());
    await run(`CREATE MATERIALIZED VIEW documents AS SELECT to_jsonb(kind) FROM scans;
      CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = '127.0.0.1:${broker.address().port}', topic = 'scans')`);
    for (const [place, main] of [
      ["sql/board_hubs", "sql"],
      ["views/board_hubs", "detail"],
      ["sql/documents", "sql"],
      ["board", "board"],
      ["track/7", "track"],
    ]) {
      await open(place);
      await page.locator(`main.${main}`).getByText("may lack some rows of a source").waitFor();
      assert.equal(await page.getByText("Live", { exact: true }).count(), 0, place);
    }
    await run("DROP SOURCE trucks");
    await open("sql/board_hubs");
    await page.getByText("Live", { exact: true }).waitFor();
  });

  await t.test("a broken view heads the list with a note, and a monitor is not sent to its page", async () => {
    await run("CREATE MATERIALIZED VIEW broken AS SELECT 1 / (n - 1) FROM doors");
    await open("views");
    await see("Views that are broken or behind come first.");
    await page.getByRole("button", { name: "Sign out" }).click();
    await signIn((await run("CREATE TOKEN wall FOR ROLE monitor")).rows[0][1]);
    await open("cluster");
    await see("A row breaks view broken");
    await page.getByRole("link", { name: "Details" }).waitFor({ state: "detached" });
    await page.getByRole("button", { name: "Sign out" }).click();
    await signIn("sesame");
  });

  await t.test("a view that skips a row says so, and its page finds the row", async () => {
    await run("CREATE TABLE weighings (scan int PRIMARY KEY, kg text); INSERT INTO weighings VALUES (4711, '12,5')");
    await run("CREATE MATERIALIZED VIEW weighed WITH (on_error = 'skip') AS SELECT sum(kg::numeric) FROM weighings");
    await open("views/weighed");
    await see("View weighed skips 1 row");
    await page.getByRole("button", { name: "Find the rows" }).click();
    await see("4711");
    await run("DROP TABLE weighings CASCADE");
  });

  await t.test("while no worker answers, the cluster's state is unknown and not empty", async () => {
    const json = await (await fetch(`${origin}/v1/status`, { headers: { Authorization: "Bearer sesame" } })).json();
    json.shards.flat().forEach((node) => Object.assign(node, { is_up: false, replica: null, workers: [] }));
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await open("cluster");
    await see("state and load unknown");
    await page.unrouteAll();
  });

  await t.test("with the engine stopped, Track and See why say so", async () => {
    await open("track");
    await page.getByLabel("Parcel number").waitFor();
    await Promise.all([once(child, "exit"), child.kill("SIGKILL")]);
    await page.getByRole("button", { name: "Track the newest parcel" }).click();
    await page.getByRole("alert").getByText("The engine doesn't answer.").waitFor();
    await page.getByRole("link", { name: "See why" }).click();
    await see("Check your own connection");
  });
});
