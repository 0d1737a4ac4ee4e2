// What the SQL page says of a script is true, and is not forgotten.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browse, engine, picture, sql } from "./rig.js";

const PORT = 17_950;
const ENDLESS = "SELECT count(*) AS endless FROM pieces a, pieces b WHERE a.n * 7 % 11 + b.n < a.n % 5";

test("a script's settings, tokens and commits", async (t) => {
  const flags = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`;
  const { origin } = await engine(t, PORT, flags, { DELTAFLOW_TOKEN: "sesame" });
  const rowsOf = async (script) => (await sql(origin, script, "sesame")).rows;
  await rowsOf(`CREATE SCHEMA staging; CREATE TABLE kv AS VALUES (1), (2); CREATE TABLE staging.kv AS VALUES (3), (4);
    CREATE MATERIALIZED VIEW tot AS SELECT count(*) FROM kv; CREATE ROLE dispatch; GRANT SELECT ON tot TO dispatch;
    CREATE TABLE log (n int); CREATE TABLE pieces AS SELECT generate_series(1, 200000) AS n`);
  const { page } = await browse(t, `${origin}/#sql`);
  const editor = page.getByLabel("SQL");
  const see = (text) => page.getByText(text).first().waitFor();
  const issue = async (name, role) => (await rowsOf(`CREATE OR REPLACE TOKEN ${name} FOR ROLE ${role}`))[0][1];
  const statusFor = async (token) =>
    (await fetch(`${origin}/v1/views/tot`, { headers: { Authorization: `Bearer ${token}` } })).status;
  async function signIn(token) {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  }
  async function start(script) {
    await editor.fill(script);
    await editor.press("Control+Enter");
  }
  async function run(script) {
    await Promise.all([page.waitForResponse("**/v1/sql?*once*"), start(script)]);
    await page.locator("button.primary:enabled").waitFor();
  }
  async function startEndless(n) {
    await start(`INSERT INTO log VALUES (${n}); ${ENDLESS} AND ${n} > 0; INSERT INTO log VALUES (0)`);
    while (!JSON.stringify(await rowsOf("SHOW SESSIONS")).includes(`AND ${n} > 0`)) await sleep(50);
    while (!(await rowsOf(`SELECT FROM log WHERE n = ${n}`)).length) await sleep(50);
  }
  await signIn(await issue("ada", "admin"));

  await t.test("a setting holds for later runs, also after a reload, until it is reset", async () => {
    await run("SET search_path = staging; SET statement_timeout = '10min'");
    await run("DELETE FROM kv WHERE column1 % 2 = 1");
    assert.deepEqual(await rowsOf("SELECT (SELECT count(*) FROM kv), (SELECT count(*) FROM staging.kv)"), [[2, 1]]);
    await page.reload();
    await see("search_path = staging");
    await run("SHOW statement_timeout");
    await page.getByRole("cell", { name: "10min" }).waitFor();
    await picture(page, "sql-settings");
    await page.getByRole("button", { name: "Reset" }).click();
    await run("SELECT sum(column1) * 11 FROM kv");
    await page.getByRole("cell", { name: "33" }).waitFor();
  });

  await t.test("what cannot hold for later runs says so", async () => {
    await run("SET LOCAL search_path = staging");
    await see("last only until the script ends");
    await run("ROLLBACK");
    await see("nothing was rolled back");
  });

  await t.test("a token stays as it was if its script commits nothing", async () => {
    const screen = await issue("screen", "dispatch");
    await run("CREATE OR REPLACE TOKEN screen FOR ROLE dispatch; GRANT SELECT ON tott TO dispatch");
    await see("Nothing was committed.");
    assert.equal(await statusFor(screen), 200);
  });

  await t.test("each new secret is shown once, even after an error, and is not stored", async () => {
    for (const [script, count] of [
      ["CREATE ROLE r2; CREATE TOKEN k1 FOR ROLE r2; CREATE TOKEN k2 FOR ROLE r2; GRANT SELECT ON tot TO r2", 2],
      ["CREATE TOKEN k3 FOR ROLE r2; TABLE tot; TABLE tott", 1],
      ["CREATE TOKEN k4 FOR ROLE r2; CREATE TOKEN k5, k6 FOR ROLE r2", 3],
    ]) {
      await run(script);
      await see("New tokens");
      const secrets = await page.getByRole("cell", { name: "~" }).allTextContents();
      assert.deepEqual(await Promise.all(secrets.map(statusFor)), Array(count).fill(200));
      assert.doesNotMatch(await page.evaluate(() => JSON.stringify({ ...sessionStorage })), /k\d~/);
    }
    await picture(page, "sql-tokens");
  });

  await t.test("a user who replaces their own token is shown the new one", async () => {
    await start("CREATE OR REPLACE TOKEN ada FOR ROLE admin");
    await page.getByRole("button", { name: "Sign in" }).waitFor();
    await signIn(await page.getByRole("cell", { name: "ada~" }).textContent());
    await editor.waitFor();
  });

  await t.test("after a reload, a script that was running is said to have been", async () => {
    await startEndless(1);
    await page.reload();
    await see("may have committed changes");
  });

  await t.test("word of a commit and the editor's text outlast the token, and a mistyped one", async () => {
    await startEndless(2);
    const renewed = await issue("ada", "admin");
    await page.getByRole("button", { name: "Sign in" }).waitFor();
    await Promise.all([page.waitForResponse("**/v1/head"), signIn(renewed.slice(1))]);
    await page.locator("input:focus").waitFor();
    await signIn(renewed);
    assert.match(await editor.textContent(), /INSERT INTO log VALUES \(2\)/);
    await see(/Committed: 1 row written to log|may have committed changes/);
  });
});
