// One user signs out of a tab, and another signs in.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, engine, picture, sql } from "./rig.js";

const PORT = 17_400;

test("the next user of a tab sees nothing of the last", async (t) => {
  const args = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`;
  const { origin } = await engine(t, PORT, args, { DELTAFLOW_TOKEN: "sesame" });
  const { rows } = await sql(
    origin,
    `CREATE TABLE payroll (n int); CREATE MATERIALIZED VIEW payroll_total AS SELECT sum(n) FROM payroll;
    CREATE MATERIALIZED VIEW news AS SELECT 1 AS n; CREATE ROLE wall LOGIN; GRANT SELECT ON news TO wall;
    CREATE TOKEN lobby FOR ROLE wall`,
    "sesame",
  );
  const limited = rows[0].find((value) => String(value).includes("~"));
  const { page } = await browse(t, origin);
  async function signIn(token) {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
  }
  async function assertNoTrace() {
    await page.getByRole("link", { name: "news" }).waitFor();
    await page.getByLabel("SQL").waitFor();
    const stored = await page.evaluate(() => JSON.stringify([{ ...sessionStorage }, { ...localStorage }]));
    assert.doesNotMatch(page.url() + stored + (await page.content()), /payroll|hunter2|sesame/);
  }

  await t.test("a token that no header can hold as it is, is turned away like any other", async () => {
    await signIn("“пароль”");
    await page.getByText("That token was not accepted.").waitFor();
  });

  await t.test("signing out forgets the catalog, the statement and the view", async () => {
    await signIn("sesame");
    await page.getByLabel("SQL").fill("SELECT 'hunter2'");
    await page.getByLabel("SQL").press("Control+Enter");
    await page.getByRole("cell", { name: "hunter2" }).waitFor();
    await page.getByRole("link", { name: "payroll_total" }).click();
    await page.getByRole("button", { name: "Sign out" }).click();
    await signIn(limited);
    await assertNoTrace();
    await picture(page, "second-user");
    await page.reload();
    await assertNoTrace();
  });
});
