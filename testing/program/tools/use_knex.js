// knex: migrations, its schema and query builders, and a transaction.
const knex = require("knex")({ client: "pg", connection: {} });
const migrations = {
  "1_notes": {
    up: (knex) =>
      knex.schema.createTable("notes", (table) => {
        table.uuid("id").primary().defaultTo(knex.fn.uuid());
        table.string("words").notNullable();
        table.timestamps(true, true);
      }),
    down: (knex) => knex.schema.dropTable("notes"),
  },
  "2_index": {
    up: (knex) => knex.schema.alterTable("notes", (table) => table.index("words")),
    down: (knex) => knex.schema.alterTable("notes", (table) => table.dropIndex("words")),
  },
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};
const options = { migrationSource, disableTransactions: true };

(async () => {
  console.log(await knex.schema.hasTable("hubs"), await knex("hubs").columnInfo("name"));
  // knex would give these tables `serial` keys. It needs only that the ids of migrations rise, as the time does between
  // transactions, which is why the migrations do not share one.
  await knex.raw(`
    CREATE TABLE knex_migrations (
      id bigint DEFAULT extract(epoch FROM now()) * 1000, name text PRIMARY KEY, batch int, migration_time timestamptz
    );
    CREATE TABLE knex_migrations_lock (index int PRIMARY KEY DEFAULT 1, is_locked int)`);
  console.log(await knex.migrate.latest(options), await knex.migrate.latest(options));
  await knex.transaction(async (knex) => console.log(await knex("notes").insert({ words: "wet" }).returning("words")));
  console.log(await knex("stock").join("hubs", "hubs.hub_id", "stock.hub_id").select("name", "parcels").orderBy("name"));
  console.log(await knex.migrate.rollback(options));
  await knex.raw("DROP TABLE knex_migrations, knex_migrations_lock");
  await knex.destroy();
})();
