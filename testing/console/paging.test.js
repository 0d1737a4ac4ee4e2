// Results that are too long for one table.

import assert from "node:assert/strict";
import { test } from "node:test";
import { browse, engine, picture } from "./rig.js";

const PORT = 16_900;

test("a long answer and a large view are shown a page at a time", async (t) => {
  const { origin } = await engine(t, PORT, `serve --data data --http 127.0.0.1:${PORT} --pg 127.0.0.1:0 --workers 2`);
  const { page, requests } = await browse(t, origin);
  const editor = page.getByLabel("SQL");
  const turn = (name) => page.getByRole("button", { name }).click();
  const cell = (name) => page.getByRole("cell", { name, exact: true }).waitFor();
  await editor.fill(`CREATE TABLE numbers (n int PRIMARY KEY, note text);
    INSERT INTO numbers SELECT n, 'old' FROM generate_series(1, 6000) n;
    CREATE MATERIALIZED VIEW countdown AS SELECT * FROM numbers ORDER BY n DESC;
    SELECT n FROM numbers WHERE n <= 700 ORDER BY n`);
  await editor.press("Control+Enter");
  await cell("500");
  await turn("Next");
  await cell("700");

  await page.getByRole("link", { name: "countdown" }).click();
  await cell("6000");
  await turn("Next");
  await cell("5500");
  await fetch(`${origin}/v1/sql`, { method: "POST", body: "UPDATE numbers SET note = 'new' WHERE n = 5499" });
  await cell("new");
  await picture(page, "large-view");
  await turn("Previous");
  await cell("6000");
  assert.ok(!requests.some((address) => address.includes("views=countdown")));
});
