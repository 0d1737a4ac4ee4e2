// The pages show values, settings and failures as they are.

import assert from "node:assert/strict";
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
