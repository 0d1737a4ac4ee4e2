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
