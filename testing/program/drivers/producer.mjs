// Checks what the TypeScript producer sends, and what it makes of an answer that a real gateway seldom gives. A gateway
// says `already_applied` only after a minute, so the answers are scripted. See `cluster/clients.rs`.

import assert from "node:assert/strict";
import { Client, Producer } from "../../../clients/typescript/dist/index.js";

const answers = [];
const bodies = [];
globalThis.fetch = async (url, { body }) => {
  // The producer would take an exception for a broken connection, and try again for ten minutes.
  if (answers.length === 0) {
    console.error(`no request was expected, but one went to ${url}`);
    process.exit(1);
  }
  bodies.push(body);
  return answers.shift();
};
const producer = new Producer(new Client({ urls: ["http://127.0.0.1:1"] }));

answers.push(Response.json({ time: 7, accepted: 1 }));
await producer.insert("t", [{ a: NaN, b: [-Infinity, 1.5], c: Buffer.from("abc"), d: new Date(0) }]);
const sent = { a: "NaN", b: ["-Infinity", 1.5], c: "\\x616263", d: "1970-01-01T00:00:00.000Z" };
assert.deepEqual(JSON.parse(bodies.pop()), sent);
for (const row of [{ a: new Date(NaN) }, { a: new Set([1]) }, new Map([["a", 1]])]) {
  await assert.rejects(producer.insert("t", [row]), TypeError);
}
assert.equal(producer.nextSequence, 2);

const longAgo = () => Response.json({ error: { code: "already_applied", message: "long ago" } }, { status: 409 });
const unavailable = () => new Response("", { status: 503 });
answers.push(unavailable(), longAgo());
answers.push(Response.json({ time: 9 }));
const { time, duplicate, isForgotten } = await producer.insert("t", [{ a: 1 }]);
assert.deepEqual([time, duplicate, isForgotten], [9, true, true]);

// There is no receipt if other rows may have had the sequence, or if a redirect has turned the batch into a read.
const named = new Producer(new Client({ urls: ["http://127.0.0.1:1"] }), "truck-7");
const read = Response.json({ time: 9, rows: [] });
for (const [sender, ...script] of [[producer, longAgo()], [named, unavailable(), longAgo()], [producer, read]]) {
  answers.push(...script);
  await assert.rejects(sender.insert("t", [{ a: 1 }]), { isInDoubt: true });
}

// An error whose body is cut off is no answer.
const cut = new Response(new ReadableStream({ pull: (body) => body.error(new TypeError("cut")) }), { status: 409 });
answers.push(cut, longAgo());
await assert.rejects(named.insert("t", [{ a: 1 }]), { isInDoubt: true });
assert.equal(answers.length, 0);

// After an unanswered attempt, a refusal is final only once a mark has used the sequence.
const refusal = (status, code) => Response.json({ error: { code, message: "" } }, { status });
answers.push(unavailable(), refusal(422, "bad_row"), Response.json({ time: 8, accepted: 0 }));
await assert.rejects(producer.insert("t", [{ a: 1 }]), { status: 422, isInDoubt: false });
assert.equal(answers.length, 0);
answers.push(unavailable(), refusal(403, "forbidden"), refusal(403, "forbidden"));
await assert.rejects(producer.insert("t", [{ a: 1 }]), { status: 403, isInDoubt: true });
answers.push(unavailable(), refusal(422, "bad_row"), refusal(409, "sequence_conflict"));
answers.push(Response.json({ time: 8, accepted: 1 }));
assert.equal((await producer.insert("t", [{ a: 1 }])).accepted, 1);

// A named producer leaves the sequence free for its restart. An attempt that could not connect leaves no doubt.
answers.push(unavailable(), refusal(404, "undefined_table"));
await assert.rejects(named.insert("t", [{ a: 1 }]), { status: 0, isInDoubt: true });
answers.push({ then: (_, fail) => fail(new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } })) });
answers.push(refusal(404, "undefined_table"));
await assert.rejects(named.insert("t", [{ a: 1 }]), { status: 404, isInDoubt: false });

// A gateway that falls silent is left long before the usual 5 s, but only three times in a row.
const timeouts = [];
AbortSignal.timeout = (ms) => (timeouts.push(ms), undefined);
let clockMs = 0;
performance.now = () => clockMs;
const hedger = new Producer(new Client({ urls: ["http://127.0.0.1:1", "http://127.0.0.1:2"] }));
const attempts = [];
globalThis.fetch = async (url, { headers }) => {
  attempts.push([url, headers.get("Deltaflow-Sequence")]);
  if (attempts.length % 2) return Response.json({ time: 7, accepted: 1 });
  clockMs += timeouts.at(-1);
  throw new DOMException("silent", "TimeoutError");
};
for (let batch = 0; batch < 5; batch++) await hedger.insert("t", [{ a: 1 }]);
assert.deepEqual(timeouts, [5000, 200, 10_000, 200, 10_000, 200, 10_000, 5000, 10_000]);
assert.notEqual(attempts[1][0], attempts[2][0]);
assert.equal(attempts[1][1], attempts[2][1]);
