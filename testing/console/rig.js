// A real engine and a real Chromium. DELTAFLOW names the program, and with SCREENSHOTS set, pictures go in that folder.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

// The packages that these tests need are installed with the console's own.
const { chromium } = createRequire(new URL("../../console/", import.meta.url))("playwright-core");

/** Nothing here judges speed, so this only ends a test that hangs. */
const TIMEOUT_MS = 180_000;
const SCREENS = { laptop: { width: 1440, height: 810 }, wall: { width: 3840, height: 2160 } };

/** Runs `deltaflow` in a `scratch` folder until the test ends, and waits until it serves on `port`. */
export async function engine(test, port, args, environment = {}) {
  const scratch = await mkdtemp(`${tmpdir()}/deltaflow-console-`);
  const env = { ...process.env, TMPDIR: scratch, DELTAFLOW_TOKEN: undefined, ...environment };
  const child = spawn(process.env.DELTAFLOW, args.split(" "), {
    env,
    cwd: scratch,
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  test.after(() => (child.kill("SIGCONT"), child.kill("SIGINT"), exit));
  test.after(() => rm(scratch, { recursive: true, force: true }));
  const origin = `http://127.0.0.1:${port}`;
  while (!(await fetch(`${origin}/readyz`).catch(() => ({}))).ok) {
    if (child.exitCode !== null) throw new Error(`deltaflow ${args} has exited`);
    await sleep(100);
  }
  return { child, origin, scratch };
}

/** Runs a script that must succeed, and returns its answer. */
export async function sql(origin, body, token) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(`${origin}/v1/sql`, { method: "POST", headers, body });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** `requests` gathers every address that the page asks for. */
export async function browse(test, address) {
  const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
  const browser = await chromium.launch({ executablePath, timeout: TIMEOUT_MS });
  const context = await browser.newContext({ viewport: SCREENS.laptop });
  const [page, requests, crashes] = [await context.newPage(), [], []];
  context.setDefaultTimeout(TIMEOUT_MS);
  page.on("request", (request) => requests.push(request.url()));
  page.on("pageerror", (error) => crashes.push(error));
  test.after(async () => {
    await browser.close();
    if (crashes.length) throw crashes[0];
  });
  await page.goto(address);
  return { page, requests };
}

export async function picture(page, name) {
  if (!process.env.SCREENSHOTS) return;
  for (const screen of ["wall", "laptop"]) {
    await page.setViewportSize(SCREENS[screen]);
    await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}-${screen}.png` });
  }
}
