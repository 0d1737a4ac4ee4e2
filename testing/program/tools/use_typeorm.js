// TypeORM: connects, reads a table's definition, and queries and writes through repositories.
const { DataSource, EntitySchema } = require("typeorm");

const hub_id = { type: "int", primary: true };
const Hub = new EntitySchema({ name: "hubs", columns: { hub_id, name: { type: "varchar" } } });
const Stock = new EntitySchema({ name: "stock", type: "view", columns: { hub_id, parcels: { type: "bigint" } } });

(async () => {
  const source = await new DataSource({ type: "postgres", url: process.env.DATABASE_URL, entities: [Hub, Stock] }).initialize();
  const runner = source.createQueryRunner();
  const table = await runner.getTable("parcels");
  console.log(table.columns.map((column) => [column.name, column.type, column.isPrimary, column.isNullable, column.enum]).sort());
  await runner.release();
  console.log(await source.getRepository(Stock).find({ order: { hub_id: "ASC" } }));
  const hubs = source.getRepository(Hub);
  await hubs.save({ hub_id: 3, name: "Hull" });
  await hubs.save({ hub_id: 3, name: "Ely" });
  console.log(await hubs.findAndCount({ order: { name: "ASC" }, take: 2 }), (await hubs.delete(3)).affected);
  await source.destroy();
})();
