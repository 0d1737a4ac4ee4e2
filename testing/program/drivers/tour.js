// Prints what node-postgres makes of the database that the PG* variables name.

const { Client } = require("pg");

async function main() {
  const client = new Client();
  await client.connect();
  const show = async (...query) => console.log(JSON.stringify((await client.query(...query)).rows));

  await show("SELECT table_name FROM information_schema.tables WHERE table_type = $1 AND table_schema = $2 ORDER BY 1", [
    "BASE TABLE",
    "public",
  ]);
  await show("SELECT attname, attnotnull FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0 ORDER BY attnum", ["legs"]);
  await show("SELECT conkey FROM pg_constraint WHERE conrelid = to_regclass($1)", ["legs"]);

  await client.query("BEGIN");
  const at = new Date("2030-01-02T03:04:05.006Z");
  const row = [true, 0.5, 1e300, "-12.340", "é'\\", null, at, at, "1 day 02:00", { a: [1] }];
  await client.query(`INSERT INTO "Odd Kinds" VALUES (${row.map((_, at) => `$${at + 1}`)})`, row);
  await show('SELECT * FROM "Odd Kinds" WHERE "Note" = ANY ($1) AND at <= $2', [["é'\\", "x"], at]);
  await client.query("ROLLBACK");

  const prepared = { name: "by_id", text: "SELECT * FROM hubs WHERE hub_id = ANY ($1) ORDER BY name LIMIT $2", rows: 1 };
  for (const ids of [[], [2], [1, 2, 3]]) await show({ ...prepared, values: [ids, 5] });
  await client.query("SELECT 1 / (hub_id - $1) FROM hubs", [1]).catch((error) => console.log(error.code));
  await client.end();
}

main();
