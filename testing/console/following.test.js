// Pages follow what happens to the engine while they are open, and find what they are asked for.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, engine, picture, sql } from "./rig.js";

const PORT = 17_500;

test("pages that stay open", async (t) => {
  const args = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`;
  const { child, origin } = await engine(t, PORT, args);
  await sql(origin, "CREATE ROLE needle; CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2), (3)");
  const { page } = await browse(t, origin);
  const see = (text) => page.getByText(text).first().waitFor();
  const open = (place) => page.goto(`${origin}/#${place}`);
  const find = page.getByLabel("Find");

  await t.test("a watched view is replaced, suspended and resumed, and created anew", async () => {
    const seeRows = (text) =>
      page.locator(".fill:has(.freshness) tbody", { hasText: new RegExp(`^${text}$`) }).waitFor();
    await sql(origin, "CREATE MATERIALIZED VIEW v AS TABLE t ORDER BY n DESC");
    await open("sql/v");
    await seeRows("321");
    await sql(origin, "CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE t ORDER BY n ASC");
    await seeRows("123");
    await sql(origin, "ALTER MATERIALIZED VIEW v SUSPEND");
    await see(/is suspended/);
    await sql(origin, "INSERT INTO t VALUES (4); ALTER MATERIALIZED VIEW v RESUME");
    await seeRows("1234");
    await sql(
      origin,
      "DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS TABLE t ORDER BY n ASC; INSERT INTO t VALUES (5)",
    );
    await seeRows("12345");
  });

  await t.test("views with unusual names are found and shown, and one that is missing is said to be", async () => {
    await sql(origin, `CREATE MATERIALIZED VIEW "LateRoutes" AS TABLE t; CREATE MATERIALIZED VIEW "a,b" AS SELECT 77`);
    await page.getByRole("link", { name: "a,b" }).click();
    await page.getByRole("cell", { name: "77" }).waitFor();
    await find.fill('"LateRoutes"');
    await page.getByRole("link", { name: "a,b" }).waitFor({ state: "detached" });
    assert.deepEqual(await page.locator(".schema a").allTextContents(), ["LateRoutes"]);
    await open("views/50%");
    await see('There is no materialized view "50%".');
  });

  await t.test("eight tabs that watch a view all follow it", async () => {
    const tabs = [];
    while (tabs.length < 8) {
      const tab = await page.context().newPage();
      await tab.goto(`${origin}/#sql/LateRoutes`);
      await tab.locator(".fill td").first().waitFor();
      tabs.push(tab);
    }
    await sql(origin, "INSERT INTO t VALUES (88)");
    for (const tab of tabs) await tab.getByRole("cell", { name: "88" }).waitFor();
    for (const tab of tabs) await tab.close();
  });

  await t.test("a view that reads a broken one names it", async () => {
    await sql(
      origin,
      `CREATE MATERIALIZED VIEW shares AS SELECT 6 / (n - 1) AS share FROM t; CREATE VIEW plain AS TABLE shares;
      CREATE MATERIALIZED VIEW total AS SELECT sum(share) FROM plain`,
    );
    await open("cluster");
    await see("A row breaks view shares");
    await see("View total reads shares, which a row breaks");
    await sql(origin, "DROP MATERIALIZED VIEW shares CASCADE");
  });

  await t.test("rows that a statement writes count as accepted", async () => {
    await open("cluster");
    await sql(origin, "CREATE TABLE many (n int); INSERT INTO many SELECT generate_series(1, 12000)");
    await page.locator(".trend", { hasText: /Rows accepted a second.*peak 2\.4\d?K/ }).waitFor();
  });

  await t.test("the cluster's page claims no health while the engine is silent", async () => {
    await open("cluster");
    await see("All is well");
    child.kill("SIGSTOP");
    try {
      await see("This page is out of date.");
      await page.locator(".verdict.bad").waitFor();
      assert.match(await page.locator(".verdict").textContent(), /Waiting for an answer/);
      await picture(page, "cluster-silent");
    } finally {
      child.kill("SIGCONT");
    }
    await see("All is well");
  });

  await t.test("the audit log is searched beyond its latest records, and the search outlasts an outage", async () => {
    await sql(origin, "DROP VIEW IF EXISTS hay;".repeat(600));
    await open("audit");
    await find.fill("Needle");
    const record = page.getByRole("cell", { name: "CREATE ROLE needle" });
    await record.waitFor();
    await page.context().setOffline(true);
    await page.getByRole("button", { name: "Definitions" }).click();
    await see("The engine doesn't answer.");
    await page.context().setOffline(false);
    await record.waitFor();
    assert.equal(await find.inputValue(), "Needle");
    await picture(page, "audit-search");
  });

  await t.test("a large view keeps its rows, marked stale, while the engine cannot be reached", async () => {
    await sql(origin, "CREATE MATERIALIZED VIEW large AS TABLE many");
    await open("sql/large");
    await page.locator(".fill td").first().waitFor();
    await page.context().setOffline(true);
    for (let failures = 0; failures < 2; failures++) {
      await page.waitForEvent("requestfailed", (request) => request.url().includes("/v1/views/large"));
    }
    assert.equal(await page.locator(".fill.stale td").count(), 500);
  });
});
