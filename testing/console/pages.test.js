// A new user's first visit to an empty engine, page by page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, engine, picture } from "./rig.js";

const PORT = 16_100;

test("the console, from signing in to a view that falls silent", async (t) => {
  const args = `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`;
  const { child, origin } = await engine(t, PORT, args, { DELTAFLOW_TOKEN: "sesame" });
  const { page, requests } = await browse(t, origin);
  const see = (text) => page.getByText(text).first().waitFor();
  const sql = (body) =>
    fetch(`${origin}/v1/sql`, { method: "POST", headers: { Authorization: "Bearer sesame" }, body });
  const open = (title) => page.locator("nav.top").getByRole("link", { name: title }).click();
  page.on("dialog", (dialog) => dialog.accept());
  const send = (body, sequence, producer = "scanner-7") => {
    const headers = { Authorization: "Bearer sesame", "Content-Type": "text/csv" };
    const identity = { "Deltaflow-Producer": producer, "Deltaflow-Sequence": sequence };
    return fetch(`${origin}/v1/tables/scans/rows`, { method: "POST", headers: { ...headers, ...identity }, body });
  };

  await t.test("a wrong token is turned away, and the right one let in", async () => {
    await page.getByLabel("Token").fill("sesam");
    await page.keyboard.press("Enter");
    await see("That token was not accepted.");
    await picture(page, "sign-in");
    await page.getByLabel("Token").fill("sesame");
    await page.keyboard.press("Enter");
    await see("There are no tables that your role may see.");
  });

  await t.test("the script that it suggests makes a view, which can be watched as it changes", async () => {
    await page.getByLabel("SQL").press("Control+Enter");
    await page.getByRole("link", { name: "busiest" }).click();
    await page.getByRole("row", { name: "7 2" }).waitFor();
    await send("hub,parcel\n9,4\n9,5\n", 1);
    await page.getByRole("row", { name: "9 3" }).waitFor();
    assert.deepEqual(await page.locator("tbody td").allTextContents(), ["9", "3", "7", "2"]);
    await page.getByRole("button", { name: "Chart" }).click();
    await page.locator(".chart canvas").waitFor();
  });

  await t.test("the editor completes names, and underlines an error where it is", async () => {
    const editor = page.getByLabel("SQL");
    await editor.fill("SELECT hbu FROM ");
    await editor.pressSequentially("busi");
    await page.getByRole("option", { name: "busiest" }).click();
    await editor.press("Control+Enter");
    await page.getByRole("alert").waitFor();
    assert.equal(await page.locator(".cm-lintRange-error").textContent(), "hbu");
    await picture(page, "sql-error");
    await editor.fill("SELECT 1 +\n  FROM FROM scans");
    await editor.press("Control+Enter");
    await page.locator(".cm-lintRange-error", { hasText: /^FROM$/ }).waitFor();
    await editor.fill("SELECT 9007199254740993 AS exact");
    await editor.press("Control+Enter");
    await page.getByRole("cell", { name: "9007199254740993" }).waitFor();
  });

  await t.test("one key leads to the views' costs and the hot key, and one click to a view's plan", async () => {
    for (let batch = 2; batch < 22; batch++) {
      const rows = Array.from({ length: 16 }, (_, row) => `${row % 2 ? 77 : 100 * batch + row},${row}`);
      await send(`hub,parcel\n${rows.join("\n")}`, batch);
    }
    await page.locator(".brand").click();
    await page.keyboard.press("2");
    await page.getByRole("cell", { name: "scans.hub = 77" }).waitFor();
    await page.getByRole("link", { name: "busiest" }).click();
    await page.locator(".operator", { hasText: "Table scans" }).click();
    await see("serves this view alone.");
    // A label that is too long for its box is shown whole once the operator is chosen.
    const shortened = page.locator(".operator", { hasText: "…" }).first();
    const label = await shortened.locator("title").textContent();
    assert.doesNotMatch(label, /#\d/);
    await shortened.click();
    assert.equal(await page.locator(".sharers strong").textContent(), label);
  });

  await t.test("the cluster's page says who was refused, and why", async () => {
    assert.equal((await send("hub,parcel\nseven,1\n", 99)).status, 422);
    await page.getByRole("link", { name: "Cluster" }).click();
    await page.locator(".refusal", { hasText: /bad_row.*scanner-7/ }).waitFor();
    assert.equal((await send("hub,parcel\neight,1\n", 1, "scanner-8")).status, 422);
    await page.locator(".refusal", { hasText: /bad_row.*2×.*scanner-8.*2 producers.*scanner-7/ }).waitFor();
    await see("All is well");
  });

  await t.test("all is not well while a source cannot reach its brokers", async () => {
    await sql("CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = '127.0.0.1:1', topic = 'scans')");
    await see(/Source trucks is (failing|still starting)/);
    await open("Tables");
    await page.getByRole("row", { name: /^scans.*trucks (failing|starting)/ }).waitFor();
    await open("Lineage");
    assert.deepEqual(await page.locator(".stage .name").first().textContent(), "trucks");
    await page.locator(".stage.source").click();
    await page.getByRole("button", { name: "Pause" }).click();
    await see("Source trucks is paused");
    await open("Cluster");
    await sql("DROP SOURCE trucks");
    await see("All is well");
  });

  await t.test("a suspended view is explained, and one click resumes it", async () => {
    await sql("ALTER MATERIALIZED VIEW busiest SUSPEND");
    await see("View busiest is suspended");
    await page.getByRole("button", { name: "Resume" }).click();
    await see("All is well");
    await page.locator(".trend", { hasText: /Memory of all nodes.*peak [\d.]+ [MG]B/ }).waitFor();
  });

  await t.test("a backfill that does not end is a problem, and its readers are told why they wait", async () => {
    await sql("CREATE TABLE pieces (n int); INSERT INTO pieces SELECT generate_series(1, 100000)");
    await sql(
      "CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM pieces a, pieces b WHERE a.n * 7 % 11 + b.n < a.n % 5",
    );
    await see("View pairs is backfilling");
    await picture(page, "backfilling");
    await page.goto(`${origin}/#sql/pairs`);
    await see("A view does not answer while it is backfilling");
    await sql("DROP TABLE pieces CASCADE");
    await open("Cluster");
    await see("All is well");
  });

  await t.test("tables, sessions and the audit log have pages, and a subscriber can be stopped", async () => {
    await open("Tables");
    await page.getByRole("link", { name: "scans" }).click();
    await page.getByRole("row", { name: "parcel bigint" }).waitFor();
    const subscription = await fetch(`${origin}/v1/subscribe?views=busiest`, {
      headers: { Authorization: "Bearer sesame" },
    });
    const ended = assert.rejects(subscription.text());
    await open("Sessions");
    await page
      .getByRole("row", { name: /subscribed.*views=busiest Cancel/ })
      .getByRole("button", { name: "End" })
      .click();
    await ended;
    await open("Audit");
    await page.getByRole("row", { name: /action.*CANCEL SESSION/ }).waitFor();
    await page.getByRole("button", { name: "Refusals" }).click();
    await page
      .getByRole("row", { name: /refusal.*unauthorized/ })
      .first()
      .waitFor();
    await open("Cluster");
  });

  await t.test("the theme is remembered", async () => {
    await page.getByLabel("Switch between light and dark").click();
    await page.reload();
    await see("Replicas");
    assert.equal(await page.evaluate(() => document.documentElement.style.colorScheme), "dark");
  });

  await t.test("a view says that it is stale while the engine is silent, and recovers", async () => {
    await page.goto(`${origin}/#sql/busiest`);
    await page.locator(".freshness.good").waitFor();
    child.kill("SIGSTOP");
    await page.locator(".stale .freshness.bad").waitFor();
    child.kill("SIGCONT");
    await page.locator(".freshness.good").waitFor();
  });

  assert.deepEqual(
    requests.filter((url) => !url.startsWith(origin)),
    [],
  );
});
