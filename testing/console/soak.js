// Leaves the board open under full load, and prints for each minute how smooth it was and what memory it held.
//
//   DELTAFLOW=$PWD/target/release/deltaflow node testing/console/soak.js

import { test } from "node:test";
import { browse, engine } from "./rig.js";

const { RATE = 400_000, MINUTES = 10 } = process.env;

test("the board under load", async (t) => {
  const { origin } = await engine(t, 7070, `demo --rate ${RATE}`);
  const { page } = await browse(t, origin);
  await page.locator(".freshness").waitFor();
  const inside = await page.context().newCDPSession(page);
  for (let minute = 1; minute <= MINUTES; minute++) {
    const { frames, worstFrameMs, staleFrames } = await page.evaluate(watchForAMinute);
    await inside.send("HeapProfiler.collectGarbage");
    const heapMB = ((await inside.send("Runtime.getHeapUsage")).usedSize / 1e6).toFixed(1);
    const { nodes } = await inside.send("Memory.getDOMCounters");
    console.log(JSON.stringify({ minute, fps: Math.round(frames / 60), worstFrameMs, staleFrames, heapMB, nodes }));
  }
});

async function watchForAMinute() {
  const seen = { frames: 0, worstFrameMs: 0, staleFrames: 0 };
  for (let last = performance.now(), end = last + 60_000; last < end; seen.frames++) {
    const now = await new Promise(requestAnimationFrame);
    seen.worstFrameMs = Math.max(seen.worstFrameMs, Math.round(now - last));
    seen.staleFrames += document.querySelector(".board.stale") ? 1 : 0;
    last = now;
  }
  return seen;
}
