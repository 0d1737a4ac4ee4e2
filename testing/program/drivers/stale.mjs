// Checks that a live query says that its source is paused. Takes a gateway. See `cluster/clients.rs`.

import assert from "node:assert/strict";
import { Client, LiveQuery } from "../../../clients/typescript/dist/index.js";

const client = new Client({ urls: process.argv.slice(2) });
const live = new LiveQuery(client, { query: "SELECT count(*) FROM scans" }, () => live.close());
await live.ended;
assert.ok(live.isStale && live.stalenessMs === Infinity);

const namesakes = new LiveQuery(client, { query: "SELECT count(*), count(NULL) FROM scans" }, () => namesakes.close());
await namesakes.ended;
assert.throws(() => namesakes.rows, /the same name/);
