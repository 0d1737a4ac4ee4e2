// Pays through the TypeScript client, and follows the sum as a web page would: with no token but signed ones, which
// expire all the time. Takes a token and the gateways. See `cluster/clients.rs`.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, follow, LiveQuery, Producer } from "../../../clients/typescript/dist/index.js";

const [token, ...urls] = process.argv.slice(2);
const backend = new Client({ urls, token });
const page = new Client({ urls });
const producer = new Producer(backend);
const SUM = "SELECT count(*)::int, sum(amount)::int AS total FROM payments WHERE payer = $1";

await assert.rejects(producer.insert("payments", [{ payer: "node", amount: "much" }]), { status: 422 });
await assert.rejects(new LiveQuery(page, { signedToken: () => "forged" }).ended, { status: 401 });

const json = `{"id": 1234567890123456789, "as text": "[1234567890123456789\\"", "near": 0.30000000000000004}`;
const exact = { id: "1234567890123456789", "as text": '[1234567890123456789"', near: 0.1 + 0.2 };
assert.deepEqual(backend.parse(`[${json}, 9.999999999999999e+22]`), [exact, 1e23]);

let tokens = 0;
const signedToken = async () => (tokens++, (await backend.signToken(SUM, ["node"], 5)).token);
const live = new LiveQuery(page, { signedToken });
const stop = new AbortController();
let openings = 0;
follow(backend, { query: SUM, parameters: ["node"] }, stop.signal, ({ isOpening }) => (openings += isOpening));

let isOpen = true;
process.stdin.on("end", () => (isOpen = false)).resume();
for (let count = 1, total = 1; isOpen || tokens < 2; total += ++count) {
  const { time } = await producer.insert("payments", [{ payer: "node", amount: BigInt(count) }]);
  while (!(live.complete >= time)) await sleep(5);
  assert.deepEqual(live.rows, [{ count, total }]);
  console.log(time);
}
assert.ok(openings === 1 && live.stalenessMs < 60_000);
stop.abort();
live.close();
await live.ended;
