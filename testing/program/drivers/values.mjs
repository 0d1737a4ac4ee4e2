// Copies a table's rows to another through the TypeScript client. See `values.py`.

import assert from "node:assert/strict";

import { Client, Producer } from "../../../clients/typescript/dist/index.js";

const [url, source, target] = process.argv.slice(2);
const client = new Client({ urls: [url] });
const producer = new Producer(client);

const { columns, rows } = await client.sql(`TABLE ${source}`);
const named = rows.map((row) => Object.fromEntries(columns.map(({ name }, at) => [name, row[at]])));
assert(named.every(({ c5 }) => typeof c5 !== "string"));
await producer.insert(target, named);

await client.sql("CREATE TABLE documents (body jsonb)");
await producer.insert("documents", [{ body: [2n ** 70n, new Int16Array([7])] }]);
const read = await client.sql("SELECT body::text, '[1e400]'::json FROM documents");
assert.deepEqual(read.rows, [["[1180591620717411303424, [7]]", ["1e400"]]]);
