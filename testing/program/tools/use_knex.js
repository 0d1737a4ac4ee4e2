// knex: its query builder, a transaction, and what its schema builder can ask.
const knex = require("knex")({ client: "pg", connection: {} });

(async () => {
  console.log(await knex.schema.hasTable("hubs"), await knex("hubs").columnInfo("name"));
  await knex.schema.createTable("notes", (table) => {
    table.uuid("id").primary().defaultTo(knex.fn.uuid());
    table.string("words").notNullable();
    table.timestamps(true, true);
  });
  await knex.transaction(async (knex) => console.log(await knex("notes").insert({ words: "wet" }).returning("words")));
  console.log(await knex("stock").join("hubs", "hubs.hub_id", "stock.hub_id").select("name", "parcels").orderBy("name"));
  await knex.schema.dropTable("notes");
  await knex.destroy();
})();
