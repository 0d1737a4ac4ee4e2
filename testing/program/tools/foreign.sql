-- Runs in another PostgreSQL, and reaches the database at the port :target through postgres_fdw and through dblink.
BEGIN;
CREATE EXTENSION postgres_fdw;
CREATE EXTENSION dblink;
CREATE SERVER shop FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port :'target', dbname 'deltaflow', fetch_size '2');
CREATE USER MAPPING FOR CURRENT_USER SERVER shop OPTIONS (user 'deltaflow', password :'password');
CREATE TYPE state AS ENUM ('booked', 'moving', 'delivered');
CREATE SCHEMA shop;
IMPORT FOREIGN SCHEMA public FROM SERVER shop INTO shop;
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'shop.parcels'::regclass AND attnum > 0;
SELECT * FROM shop.parcels ORDER BY 1;
SELECT name, parcels FROM shop.stock JOIN shop.hubs USING (hub_id) WHERE name <> 'York';
INSERT INTO shop.hubs VALUES (3, 'Hull');
UPDATE shop.hubs SET rent = 5 WHERE hub_id = 3;
SELECT sum(rent) FROM shop.hubs;
SELECT * FROM dblink('shop', 'SELECT * FROM stock ORDER BY 1') AS stock (hub_id int, parcels bigint);
ROLLBACK;
