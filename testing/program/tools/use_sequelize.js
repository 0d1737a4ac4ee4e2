// Sequelize: connects, describes a table, creates one from a model, and queries through models.
const { Sequelize, DataTypes } = require("sequelize");

const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
const id = { type: DataTypes.UUID, primaryKey: true, defaultValue: DataTypes.UUIDV4 };
const Note = sequelize.define("note", { id, words: DataTypes.STRING });
const Stock = sequelize.define(
  "stock",
  { hub_id: { type: DataTypes.INTEGER, primaryKey: true }, parcels: DataTypes.BIGINT },
  { freezeTableName: true, timestamps: false },
);

(async () => {
  await sequelize.authenticate();
  console.log(await sequelize.getQueryInterface().describeTable("hubs"));
  console.log(await Stock.findAll({ order: ["hub_id"], raw: true }));
  await Note.sync();
  const note = await sequelize.transaction((transaction) => Note.create({ words: "wet" }, { transaction }));
  await note.update({ words: "dry" });
  console.log((await Note.findByPk(note.id)).words, await Note.count());
  await Note.drop();
  await sequelize.close();
})();
