// Checks what the TypeScript producer sends, and what it makes of an answer that a real gateway seldom gives. A gateway
// says `already_applied` only after a minute, so the answers are scripted. See `cluster/clients.rs`.

import assert from "node:assert/strict";
import { Client, Producer } from "../../../clients/typescript/dist/index.js";

const answers = [];
const bodies = [];
globalThis.fetch = async (_, { body }) => (bodies.push(body), answers.shift());
const producer = new Producer(new Client({ urls: ["http://127.0.0.1:1"] }));

answers.push(Response.json({ time: 7 }));
await producer.insert("t", [{ a: NaN, b: [-Infinity, 1.5], c: Buffer.from("abc"), d: new Date(0) }]);
const sent = { a: "NaN", b: ["-Infinity", 1.5], c: "\\x616263", d: "1970-01-01T00:00:00.000Z" };
assert.deepEqual(JSON.parse(bodies.pop()), sent);
for (const row of [{ a: new Date(NaN) }, { a: new Set([1]) }, new Map([["a", 1]])]) {
  await assert.rejects(producer.insert("t", [row]), TypeError);
}
assert.equal(producer.nextSequence, 2);

answers.push(Response.json({ error: { code: "already_applied", message: "long ago" } }, { status: 409 }));
answers.push(Response.json({ time: 9 }));
const { time, duplicate, isForgotten } = await producer.insert("t", [{ a: 1 }]);
assert.deepEqual([time, duplicate, isForgotten], [9, true, true]);

// A gateway that falls silent is left long before the usual 5 s, but only three times in a row.
const timeouts = [];
AbortSignal.timeout = (ms) => (timeouts.push(ms), undefined);
let clockMs = 0;
performance.now = () => clockMs;
const hedger = new Producer(new Client({ urls: ["http://127.0.0.1:1", "http://127.0.0.1:2"] }));
const attempts = [];
globalThis.fetch = async (url, { headers }) => {
  attempts.push([url, headers.get("Deltaflow-Sequence")]);
  if (attempts.length % 2) return Response.json({ time: 7 });
  clockMs += timeouts.at(-1);
  throw new DOMException("silent", "TimeoutError");
};
for (let batch = 0; batch < 5; batch++) await hedger.insert("t", [{ a: 1 }]);
assert.deepEqual(timeouts, [5000, 200, 10_000, 200, 10_000, 200, 10_000, 5000, 10_000]);
assert.notEqual(attempts[1][0], attempts[2][0]);
assert.equal(attempts[1][1], attempts[2][1]);
