// The pages show values, settings and failures as they are.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { test } from "node:test";
import { browse, engine, sql } from "./rig.js";

const PORT = 17_900;

test("what the pages show", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:${PORT + 1} --workers 2`;
  const { origin } = await engine(t, PORT, flags);
  await sql(
    origin,
    `CREATE TABLE doors (n int); INSERT INTO doors VALUES (1);
    CREATE TABLE hubs (hub_id int, name text, region text);
    CREATE TABLE scans (parcel_id int, hub_id int, kind text, scanned_at timestamptz NOT NULL)
      WITH (event_time = 'scanned_at', lateness = '1 hour 30 seconds', retention = '71 hours');
    INSERT INTO scans VALUES (7, 99999, 'delivered', now());
    CREATE MATERIALIZED VIEW "Late.Parcels" AS SELECT n FROM doors;
    CREATE MATERIALIZED VIEW board_hubs AS SELECT 'Leeds' AS name, 10 / n AS parcels FROM doors WHERE n < 2;
    ${["routes", "hours", "news"].map((it) => `CREATE MATERIALIZED VIEW board_${it} AS TABLE hubs`).join(";")}`,
  );
  const { page } = await browse(t, `${origin}/#sql`);
  const editor = page.getByLabel("SQL");
  const see = (text) => page.getByText(text).first().waitFor();
  const open = (place) => page.goto(`${origin}/#${place}`);
  async function run(script) {
    await open("sql");
    await editor.fill(script);
    await editor.press("Control+Enter");
  }

  await t.test("the suggested query quotes its name", async () => {
    await editor.press("Control+Enter");
    await see("1 row");
  });

  await t.test("a timestamp without a zone gets none, and a chart says what it cannot draw", async () => {
    await run("SELECT timestamp '2030-01-01 09:00'");
    await see(/^2030-01-01T09:00:00$/);
    await run("VALUES ('a', 1::float8), ('b', 'Infinity')");
    await see("2 rows");
    await page.getByRole("button", { name: "Chart" }).click();
    await see("leaves out 1 value");
  });

  await t.test("a chart's legend has exact values", async () => {
    for (const value of ["0.0004", "9007199254740993"]) {
      await run(`VALUES ('a', ${value})`);
      await page.getByRole("cell", { name: value }).waitFor();
      await page.getByRole("button", { name: "Chart" }).click();
      const legend = page.locator(".u-legend", { hasText: value });
      for (let tries = 0; tries < 100 && !(await legend.count()); tries++) await page.locator(".u-over").hover();
      await legend.waitFor();
    }
  });

  await t.test("JSON and arrays read as they do in psql, in an answer and in a view", async () => {
    const query = `SELECT '"123"'::jsonb a, '123'::jsonb b, '[1.50]'::jsonb c, '{"x":1e400}'::json d, 'a"],' e,
      '{"b":1,"10":2,"2":3,"b":4}'::json f, ARRAY[1,2]::bigint[] g, ARRAY['a b', NULL, 'null'] h FROM doors`;
    const expected = ['"123"', "123", "[1.50]", '{"x":1e400}', 'a"],', '{"b":1,"10":2,"2":3,"b":4}', "{1,2}"];
    await sql(origin, `CREATE MATERIALIZED VIEW documents AS ${query}`);
    for (const [show, sign] of [
      [() => run(query), "1 row"],
      [() => open("sql/documents"), /as of \d/],
    ]) {
      await show();
      await see(sign);
      await page.getByRole("cell", { name: "1e400" }).waitFor();
      assert.deepEqual(await page.locator("table.rows td").allTextContents(), [...expected, '{"a b",NULL,"null"}']);
    }
  });

  await t.test("an answer waits on the SQL page for a user who has gone to another", async () => {
    let goAway;
    const isAway = new Promise((resolve) => (goAway = resolve));
    await page.route("**/v1/sql?*once*", (route) => isAway.then(() => route.continue()), { times: 1 });
    const answer = page.waitForResponse("**/v1/sql?*once*");
    await run("SELECT 6 * 7");
    await open("tables");
    goAway();
    await (await answer).finished();
    await page.waitForResponse("**/v1/head");
    assert.match(page.url(), /#tables$/);
    await open("sql");
    await page.getByRole("cell", { name: "42" }).waitFor();
  });

  await t.test("a script that is too long to keep says so", async () => {
    const fillStorage = () => {
      for (let size = 1 << 23; size; size >>= 1) {
        try {
          sessionStorage.setItem(size, "x".repeat(size));
        } catch {
          continue;
        }
      }
    };
    await page.evaluate(fillStorage);
    await editor.fill(`-- ${"long ".repeat(100)}`);
    await see("too long to keep");
    await page.evaluate(() => sessionStorage.clear());
  });

  await t.test("a digit that is typed in a list does not switch the page", async () => {
    await open("lineage");
    await page.getByLabel("Show the lineage of").press("1");
    assert.match(await page.evaluate("location.hash"), /^#lineage/);
  });

  await t.test("the board has no figures while a row breaks one of its views", async () => {
    await open("board");
    await see("Leeds");
    await sql(origin, "UPDATE doors SET n = 0");
    await see("A row breaks board_hubs");
    await sql(origin, "UPDATE doors SET n = 1");
    await see("Leeds");
  });

  await t.test("a table's limits are exact, and rows that nobody has counted are not zero", async () => {
    await open("tables/scans");
    await see("2 days 23 h");
    await see("1 h 30 s");
    const json = (await (await fetch(`${origin}/v1/tables`)).json()).map((table) => ({ ...table, rows: null }));
    await page.route("**/v1/tables", (route) => route.fulfill({ json }));
    await open("tables");
    await page.locator(".tiles > *", { hasText: /^(Rows\s*–|–\s*Rows)$/ }).waitFor();
  });

  await t.test("a parcel's scans include unknown hubs, and come back after a failure", async () => {
    await sql(origin, "ALTER TABLE hubs RENAME TO depots");
    await open("track/7");
    await see("does not exist");
    await sql(origin, "ALTER TABLE depots RENAME TO hubs");
    await see("delivered");
  });

  await t.test("a watched view is read by pages once it has grown large", async () => {
    await open("sql/public.Late.Parcels");
    await see("Live");
    await sql(origin, "INSERT INTO doors SELECT generate_series(2, 5100)");
    await see(/as of \d\d:\d\d:\d\d UTC/);
  });

  await t.test("another client that has listed the sessions is among them", async () => {
    const socket = connect(PORT + 1, "127.0.0.1").on("error", () => {});
    socket.write("\0\0\0\x10\0\x03\0\0user\0u\0\0Q\0\0\0\x12SHOW SESSIONS\0");
    await open("sessions");
    await see("SHOW SESSIONS").finally(() => socket.destroy());
  });
});

test("the editor's text outlasts a token that is replaced", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT + 2} --pg 127.0.0.1:0 --workers 1`;
  const { origin } = await engine(t, PORT + 2, flags, { DELTAFLOW_TOKEN: "sesame" });
  const { page } = await browse(t, `${origin}/#sql`);
  async function signInAnew() {
    const { rows } = await sql(origin, "CREATE OR REPLACE TOKEN ada FOR ROLE admin", "sesame");
    await page.getByLabel("Token").fill(rows[0][1]);
    await page.getByRole("button", { name: "Sign in" }).click();
  }
  await signInAnew();
  await page.getByLabel("SQL").fill("-- a draft");
  await page.waitForFunction(() => sessionStorage.getItem("sql") === "-- a draft");
  await signInAnew();
  assert.equal(await page.getByLabel("SQL").textContent(), "-- a draft");
});

test("a role that may see no table is not told that there is none", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT + 3} --pg 127.0.0.1:0 --workers 1`;
  const { origin } = await engine(t, PORT + 3, flags, { DELTAFLOW_TOKEN: "sesame" });
  await sql(origin, "CREATE TABLE hidden (a int)", "sesame");
  const { rows } = await sql(origin, "CREATE TOKEN wall FOR ROLE monitor", "sesame");
  const { page } = await browse(t, `${origin}/#lineage`);
  await page.getByLabel("Token").fill(rows[0][1]);
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("no tables that your role may see").waitFor();
});

test("another engine at the same address has its own catalog listed", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT + 4} --pg 127.0.0.1:0 --workers 1`;
  const { origin, child } = await engine(t, PORT + 4, flags);
  await sql(origin, "CREATE TABLE former (a int)");
  const { page } = await browse(t, `${origin}/#sql`);
  await page.locator("summary", { hasText: "former" }).waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await Promise.all([once(child, "exit"), child.kill("SIGKILL")]);
  await engine(t, PORT + 4, flags);
  await sql(origin, "CREATE TABLE latter (a int)");
  await page.unrouteAll();
  await page.locator("summary", { hasText: "latter" }).waitFor();
});
