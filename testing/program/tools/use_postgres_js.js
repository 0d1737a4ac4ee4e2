// postgres.js: tagged queries, a transaction and a cursor.
const sql = require("postgres").default();

(async () => {
  console.log([...(await sql`SELECT * FROM parcels WHERE parcel_id IN ${sql([100, 102])} ORDER BY 1`)]);
  await sql.begin((sql) => sql`INSERT INTO hubs ${sql({ hub_id: 3, name: "Hull" })}`);
  for await (const hubs of sql`SELECT name FROM hubs ORDER BY 1`.cursor(2)) console.log([...hubs]);
  console.log((await sql`DELETE FROM hubs WHERE hub_id = ${3}`).count);
  await sql.end();
})();
