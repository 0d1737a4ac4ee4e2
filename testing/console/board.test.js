// The dispatch board, on the demo's cluster.

import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import { test } from "node:test";
import { browse, engine, picture } from "./rig.js";

const PORT = 16_200;
const RATE = process.env.RATE ?? 1000;

test("the board, through a backlog, the death of its gateway and a silence", async (t) => {
  const { origin, scratch } = await engine(t, PORT, `demo --cluster --base-port ${PORT} --rate ${RATE}`);
  const { page, requests } = await browse(t, origin);
  const complete = async () => Number(await page.locator(".freshness").getAttribute("data-complete"));

  await t.test("a truck's backlog shows as a correction to an hour long past", async () => {
    await page.locator("tr.marked .route").waitFor();
    const questions = [];
    page.on("dialog", (dialog) => (questions.push(dialog.message()), dialog.accept()));
    await page.getByRole("button", { name: "Reconnect the truck" }).dblclick();
    assert.deepEqual(questions, ["Run this statement?\n\nINSERT INTO demo_requests VALUES ('reconnect', NULL)"]);
    const [, parcels] = (await page.getByText(/had delivered all/).textContent()).match(/all ([\d,]+)\./);
    const corrected = page.getByRole("row").filter({ hasText: "corrected +" }).first();
    const gain = (await corrected.locator(".badge").textContent()).replace(/\D/g, "");
    assert.ok(Number(gain) >= Number(parcels.replace(/\D/g, "")), `${gain} is less than ${parcels}`);
    await picture(page, "board");
  });

  await t.test("when its gateway dies it resumes at the other, and still has the right answer", async () => {
    const [doomed, asked] = [await page.locator(".gateway.quiet").textContent(), requests.length];
    await page.getByRole("button", { name: "Kill this page's gateway" }).click();
    await page.getByText(/is dead|is starting again|has caught up/).waitFor();
    const resumptions = requests.slice(asked).filter((url) => url.includes("/v1/subscribe"));
    assert.ok(resumptions.some((url) => !url.includes(doomed)));
    assert.ok(resumptions.every((url) => url.includes("&after=")));

    await page.getByText(/has caught up/).waitFor();
    const [time, shown] = await page.evaluate(() => [
      document.querySelector(".freshness").dataset.complete,
      [...document.querySelectorAll(".halves .route")].map((route) => Number(route.textContent)),
    ]);
    const { rows } = await (await fetch(`${origin}/v1/views/delayed_routes?as_of=${time}`)).json();
    assert.deepEqual(
      shown,
      rows.map(([route]) => route),
    );
  });

  await t.test("with no gateway in reach it tells dispatchers not to act, until one is", async () => {
    const [demo] = (await readdir(scratch)).filter((name) => name.startsWith("deltaflow-demo-"));
    const { nodes } = JSON.parse(await readFile(`${scratch}/${demo}/cluster.json`));
    const signal = (name) => nodes.forEach(({ role, pid }) => role === "gateway" && process.kill(pid, name));
    signal("SIGSTOP");
    await page.getByRole("alert").filter({ hasText: "Do not act on this board" }).waitFor();
    await picture(page, "board-stale");
    const stopped = await complete();
    signal("SIGCONT");
    await page.waitForFunction((time) => document.querySelector(".freshness").dataset.complete > time, stopped);
  });

  await t.test("a parcel's page shows its scans as they happen", async () => {
    await page.getByRole("link", { name: "Track" }).click();
    await page.getByRole("button", { name: "Track the newest parcel" }).click();
    await page.getByRole("heading", { name: /Parcel \d+/ }).waitFor();
    await page.getByLabel("Parcel number").fill("999999999");
    await page.keyboard.press("Enter");
    await page.getByText("has not been scanned yet").waitFor();
    const body = "INSERT INTO scans VALUES (999999999, 1, 7, 'sorted', now())";
    await fetch(`${origin}/v1/sql`, { method: "POST", body });
    await page.getByRole("cell", { name: "Hub 7" }).waitFor();
    await picture(page, "track");
  });

  await t.test("the other pages show shared state, replicas, and a node that is down", async () => {
    await page.getByRole("link", { name: "Views" }).click();
    await page.getByRole("cell", { name: "scans.hub_id = 0" }).waitFor();
    await page.locator(".tile.good", { hasText: "None" }).waitFor();
    await picture(page, "views");
    await page.goto(`${origin}/#views/delayed_routes`);
    await page.locator(".operator.shared", { hasText: "Table scans" }).click();
    await page.getByText("is also read by").waitFor();
    await page.locator(".freshness").waitFor();
    await picture(page, "view");
    await page.goto(`${origin}/#sql/board_hours`);
    await page.getByRole("button", { name: "Chart" }).click();
    await picture(page, "sql");

    await page.goto(`${origin}/#cluster`);
    await page.getByRole("row", { name: "store-2 healthy" }).waitFor();
    await picture(page, "cluster");
    const kill = () =>
      fetch(`${origin}/v1/sql`, { method: "POST", body: "INSERT INTO demo_requests VALUES ('kill', 'worker-1')" });
    await kill();
    await page.getByText("worker-1 is down").waitFor();
    await picture(page, "cluster-down");
  });
});
