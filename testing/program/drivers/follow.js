// Follows the view `load` with node-postgres, changes it, and cancels. Prints each change, and then the error's code.

const { Client, Query } = require("pg");

async function main() {
  const [follower, writer] = [new Client(), new Client()];
  await Promise.all([follower.connect(), writer.connect()]);
  const subscription = follower.query(new Query("SUBSCRIBE load"));
  subscription.once("row", () => writer.query("INSERT INTO legs VALUES ($1, 1, 7)", [2]));
  subscription.on("row", ({ complete, diff, hub_id, parcels }) => {
    if (!complete) console.log(diff, hub_id, parcels);
    if (parcels === "2") new Client().cancel(follower, subscription);
  });
  console.log(await new Promise((resolve) => subscription.on("error", (error) => resolve(error.code))));
  console.log((await follower.query("SELECT parcels FROM load")).rows[0].parcels);
  await Promise.all([follower.end(), writer.end()]);
}

main();
