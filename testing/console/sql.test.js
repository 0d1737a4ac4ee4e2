// The SQL page runs what was asked for, once, says what it has committed, and shows the answer as it is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browse, engine, picture, sql } from "./rig.js";

const PORT = 17_300;

test("the SQL page", async (t) => {
  const { origin } = await engine(t, PORT, `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`);
  const { page, requests } = await browse(t, origin);
  const editor = page.getByLabel("SQL");
  const see = (text) => page.getByText(text).first().waitFor();
  const button = (name) => page.getByRole("button", { name, exact: true });
  const copiesOf = async (n) => (await sql(origin, `SELECT count(*) FROM d WHERE n = ${n}`)).rows[0][0];
  async function run(script) {
    await editor.fill(script);
    await editor.press("Control+Enter");
  }
  /** Waits until a session runs a statement that contains `text`, and returns it. */
  async function sessionRunning(text) {
    for (const deadline = Date.now() + 180_000; Date.now() < deadline; await sleep(50)) {
      const session = (await sql(origin, "SHOW SESSIONS")).rows.find((row) => JSON.stringify(row).includes(text));
      if (session) return session;
    }
    assert.fail(`no session runs ${text}, and the page shows: ${await page.locator("body").innerText()}`);
  }
  await sql(origin, "CREATE TABLE d (n int)");

  await t.test("a double click on Run inserts one row, even if the first has finished by the second", async () => {
    await editor.fill("INSERT INTO d VALUES (1)");
    await button("Run").hover();
    for (const clickCount of [1, 2]) {
      await page.mouse.down({ clickCount });
      await page.mouse.up({ clickCount });
      await see("Done");
    }
    assert.equal(requests.filter((url) => url.includes("/v1/sql")).length, 1);
    assert.equal(await copiesOf(1), 1);
    await see("Committed: 1 row written to d.");
  });

  await t.test("a script that fails says what stays", async () => {
    await run("INSERT INTO d VALUES (-8); SELECT 1/(n+8) FROM d");
    await see("division by zero");
    await see("Committed: 1 row written to d. That stays");
    await picture(page, "sql-committed");
    await run("INSERT INTO d VALUES (-9); SELECT 1/0");
    await see("Nothing was committed.");
    assert.deepEqual([await copiesOf(-8), await copiesOf(-9)], [1, 0]);
  });

  await t.test("a script that is cancelled says what stays", async () => {
    await sql(origin, "CREATE TABLE pieces (n int); INSERT INTO pieces SELECT generate_series(1, 200000)");
    await run(`INSERT INTO d VALUES (2), (2);
      SELECT count(*) FROM pieces a, pieces b WHERE a.n * 7 % 11 + b.n < a.n % 5`);
    await sessionRunning("FROM pieces a");
    await button("Cancel").dblclick();
    await see("canceling statement due to user request");
    await see("Committed: 2 rows written to d. That stays");
    assert.equal(await copiesOf(2), 2);
  });

  await t.test("only the selection runs, and its error is underlined where it is", async () => {
    await editor.fill("DELETE FROM d;\nSELECT 'selected' AS which");
    await editor.press("Shift+Home");
    await editor.press("Control+Enter");
    await page.getByRole("cell", { name: "selected" }).waitFor();
    assert.equal(await copiesOf(1), 1);
    await editor.fill("DELETE FROM d;\nSELECT 1 + WHERE FROM d");
    await editor.press("Shift+Home");
    await button("Run selection").click();
    await page.locator(".cm-line:nth-child(2) .cm-lintRange-error").first().waitFor();
    assert.equal(await page.locator(".cm-line:nth-child(1) .cm-lintRange-error").count(), 0);
  });

  await t.test("every highlighted part runs, and nothing else", async () => {
    const line = (n) => page.locator(`.cm-line:nth-child(${n})`);
    for (const [n, clickCount] of [
      [30, 1],
      [31, 3],
    ]) {
      await editor.fill(`INSERT INTO d VALUES (${n});\nDELETE FROM d;\nINSERT INTO d VALUES (${n});`);
      await editor.press("Control+Home");
      await editor.press("Shift+End");
      await line(3).click({ modifiers: ["Control"], clickCount });
      await page.keyboard.press("Control+Enter");
      await see("Committed:");
    }
    await see("Committed: 2 rows written to d.");
    assert.deepEqual([await copiesOf(1), await copiesOf(30), await copiesOf(31)], [1, 1, 2]);
  });

  await t.test("a script that is ended does not start again, and its outcome outlasts a change of page", async () => {
    const visit = (name) => page.getByRole("link", { name, exact: true }).click();
    await run(`INSERT INTO d VALUES (4);
      SELECT count(*) AS endless FROM pieces a, pieces b WHERE a.n * 7 % 11 + b.n < a.n % 5`);
    const session = await sessionRunning("AS endless");
    await visit("Views");
    await visit("SQL");
    await button("Cancel").waitFor();
    await visit("Views");
    await sql(origin, `CANCEL SESSION ${session[0]}`);
    await visit("SQL");
    await see("The script may have committed changes.");
    assert.equal(await copiesOf(4), 1);
  });

  await t.test("a number in a jsonb keeps its digits, in an answer and in a view", async () => {
    const cells = () => page.locator("table.rows td").allTextContents();
    const documents = ['{"id": 1234567890123456789}', '{"id": 1234567890123456790}', "[0.12345678901234567891]"];
    await run(`CREATE TABLE documents (body jsonb); INSERT INTO documents VALUES ('${documents.join("'), ('")}');
      CREATE MATERIALIZED VIEW bodies AS TABLE documents; TABLE documents`);
    await see("3 rows");
    assert.deepEqual((await cells()).sort(), documents.toSorted());
    await page.getByRole("link", { name: "bodies" }).click();
    await see(/as of \d/);
    assert.deepEqual((await cells()).sort(), documents.toSorted());
  });

  await t.test("a chart has a bar for every row", async () => {
    await run("SELECT 'hub ' || n AS hub, n AS scans FROM generate_series(1, 100) n ORDER BY n");
    await see("100 rows");
    await button("Chart").click();
    const plot = page.locator(".chart .u-over");
    const { width } = await plot.boundingBox();
    await plot.hover({ position: { x: width - 3, y: 50 } });
    assert.deepEqual(await page.locator(".chart .u-value").allTextContents(), ["hub 100", "100"]);
    await picture(page, "sql-chart");
  });

  await t.test("Enter begins a new line while completions are on offer, until one is chosen", async () => {
    const lines = () => page.locator(".cm-line").allTextContents();
    async function offer(text) {
      await editor.fill("");
      await editor.pressSequentially(text);
      await page.getByRole("option").first().waitFor();
      // The editor ignores keys for a moment after it has begun to offer completions.
      await sleep(300);
    }
    await offer("create view v as");
    await editor.press("Enter");
    assert.deepEqual(
      (await lines()).map((line) => line.trim()),
      ["create view v as", ""],
    );
    await offer("TABLE docume");
    await editor.press("ArrowDown");
    await editor.press("Enter");
    assert.deepEqual(await lines(), ["TABLE documents"]);
  });
});
