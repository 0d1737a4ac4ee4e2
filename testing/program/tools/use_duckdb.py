"""DuckDB: attaches the database, lists it, joins its tables, and writes one."""

import duckdb
from duckdb_extensions import import_extension

import_extension("postgres_scanner")
duckdb.sql("ATTACH '' AS shop (TYPE postgres)")
for query in [
    "SELECT schema, name, column_names, column_types FROM (SHOW ALL TABLES) ORDER BY ALL",
    "SELECT * REPLACE (epoch(booked_at) AS booked_at) FROM shop.parcels ORDER BY ALL",
    "SELECT count(*) FROM shop.parcels",
    "SELECT name, rent, parcels FROM shop.stock JOIN shop.hubs USING (hub_id) WHERE name <> 'York'",
    "SELECT * FROM postgres_query('shop', 'SELECT max(parcels) FROM stock')",
    "CREATE TABLE shop.squares AS SELECT n, n * n AS square FROM range(3) AS numbers (n)",
    "SELECT * FROM shop.squares ORDER BY n",
    "DROP TABLE shop.squares",
]:
    print(duckdb.execute(query).fetchall())
