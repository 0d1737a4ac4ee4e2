// Drizzle: `drizzle-kit pull` writes a schema from the database, and the ORM queries and writes.
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const { eq } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const { integer, pgTable, text } = require("drizzle-orm/pg-core");

const url = process.env.DATABASE_URL;
execFileSync("node_modules/.bin/drizzle-kit", ["pull", "--dialect=postgresql", `--url=${url}`, "--out=pulled"]);
// PostgreSQL prints a default, a check and a view's query in a form of its own, so only the columns are compared.
const snapshot = JSON.parse(fs.readFileSync("pulled/meta/0000_snapshot.json"));
for (const [name, { columns }] of Object.entries({ ...snapshot.tables, ...snapshot.views }).sort()) {
  console.log(name, Object.values(columns).map((column) => [column.name, column.type, column.primaryKey, column.notNull].join()).sort());
}
console.log(snapshot.enums);

(async () => {
  const database = drizzle(url);
  const hubs = pgTable("hubs", { id: integer("hub_id").primaryKey(), name: text("name") });
  console.log(await database.transaction((inner) => inner.insert(hubs).values({ id: 3, name: "Hull" }).returning()));
  console.log(await database.select().from(hubs).orderBy(hubs.name));
  await database.delete(hubs).where(eq(hubs.id, 3));
  await database.$client.end();
})();
