// Prisma: generates a client, which queries and writes through node-postgres.
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const { PrismaPg } = require("@prisma/adapter-pg");

fs.writeFileSync("schema.prisma", `
generator client {
  provider   = "prisma-client-js"
  engineType = "client"
  output     = "generated"
}
datasource db {
  provider = "postgresql"
  url      = env("DATABASE_URL")
}
model hubs {
  hub_id  Int       @id
  name    String
  parcels parcels[]
}
model parcels {
  parcel_id BigInt @id
  hub_id    Int
  doors     Int[]
  hub       hubs   @relation(fields: [hub_id], references: [hub_id])
}`);
// Generating a client needs no native schema engine, and naming a file for it keeps Prisma from downloading one.
const env = { ...process.env, PRISMA_SCHEMA_ENGINE_BINARY: process.execPath, CHECKPOINT_DISABLE: "1" };
execFileSync("node_modules/.bin/prisma", ["generate"], { env });

(async () => {
  const { PrismaClient } = require(`${process.cwd()}/generated`);
  const prisma = new PrismaClient({ adapter: new PrismaPg({ connectionString: process.env.DATABASE_URL }) });
  await prisma.hubs.create({ data: { hub_id: 3, name: "Hull" } });
  console.log(await prisma.hubs.update({ where: { hub_id: 3 }, data: { name: "Ely" } }));
  const include = { parcels: { orderBy: { parcel_id: "asc" } } };
  console.dir(await prisma.hubs.findMany({ include, orderBy: { name: "asc" } }), { depth: null });
  await prisma.hubs.delete({ where: { hub_id: 3 } });
  await prisma.$disconnect();
})();
