# Declaring sources and sinks. They are paused at birth, so that no broker is needed.
CREATE TABLE scans (parcel bigint, hub int);
CREATE MATERIALIZED VIEW hubs AS SELECT DISTINCT hub FROM scans;
CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = 'kafka:9092', topic = 'scans');
CREATE SINK boards FROM hubs INTO KAFKA (brokers = 'kafka:9092', topic = 'hubs', key = 'hub');
ALTER SOURCE trucks PAUSE;
ALTER SINK boards PAUSE
---
ok

SHOW SOURCES
---
name text, system text, tables text, address text, resource text, status text, refused_rows bigint, lag_records bigint, lag_bytes bigint, offsets jsonb, gateway text, error text, exact boolean
(trucks, kafka, scans, kafka:9092, scans, paused, null, null, null, null, null, null, null)

SHOW COLUMNS FROM trucks_refused
---
name text, type text, nullable boolean
(kafka_partition, integer, false)
(kafka_offset, bigint, false)
(key, text, true)
(value, text, true)
(code, text, false)
(message, text, false)
(refused_at, timestamp with time zone, false)

ALTER SINK boards SET (brokers = 'kafka-1:9093,kafka-2:9093', tls = true)
---
ok

restart
---
ok

SHOW SINKS
---
name text, system text, views text, address text, resource text, status text, lag_ms bigint, complete bigint, gateway text, error text, missed text
(boards, kafka, hubs, kafka-1:9093,kafka-2:9093, hubs, paused, null, null, null, null, null)

# A password is neither kept nor repeated.
ALTER SOURCE trucks SET (sasl_mechanism = 'plain', username = 'marrow', password = 'hunter2')
---
ERROR:  option "password" must be the name of a secret [invalid_definition]
DETAIL: The catalog holds no credentials.
HINT:   Write password = SECRET erp, and start the gateways with DELTAFLOW_SECRET_ERP set.

ALTER SOURCE trucks SET (password 'hunter2')
---
ERROR:  syntax error: Expected: = at Line: 1, Column: 35 [syntax_error]

ALTER SOURCE trucks SET (password = SECRET kafka)
---
ERROR:  options "sasl_mechanism", "username" and "password" go together [invalid_definition]

# Nothing reaches the client library but what is listed.
CREATE SOURCE s INTO scans FROM KAFKA (brokers = 'b', topic = 't', "plugin.library.paths" = '/tmp/evil.so')
---
ERROR:  unrecognized option "plugin.library.paths" [invalid_definition]
HINT:   The options are topic, format, start, epoch_unit, date_order, replica_identity, nulls, on_divergence, exact, refused, brokers, tls, tls_authority, tls_certificate, tls_key, sasl_mechanism, username, password, avro_registry, registry_username, registry_password, allow_cleartext_password.

CREATE SOURCE s INTO scans FROM KAFKA (brokers = 'b', topic = 't', tls = true, tls_authority = '/etc/passwd')
---
ERROR:  option "tls_authority" must be the text of certificates in PEM, with no private key [invalid_definition]

# No password goes over the network in clear text, unless that is asked for.
CREATE SOURCE s INTO scans FROM KAFKA (brokers = 'b', topic = 't', sasl_mechanism = 'PLAIN', username = 'u', password = SECRET p)
---
ERROR:  the password would be sent to the brokers in clear text [invalid_definition]
HINT:   Use tls = true or a SCRAM mechanism, or on a network that you trust, set allow_cleartext_password = true.

ALTER SOURCE trucks SET (avro_registry = 'http://r', registry_username = 'u', registry_password = SECRET p)
---
ERROR:  the password would be sent to the registry in clear text [invalid_definition]
HINT:   Use an https:// URL, or on a network that you trust, set allow_cleartext_password = true.

# Other mistakes.
ALTER SOURCE trucks SET (topic = 'other')
---
ERROR:  option "topic" cannot be altered [invalid_definition]
HINT:   Those that can are brokers, tls, tls_authority, tls_certificate, tls_key, sasl_mechanism, username, password, avro_registry, registry_username, registry_password, allow_cleartext_password, epoch_unit, date_order, replica_identity, nulls, on_divergence, exact.

CREATE SOURCE s INTO scans FROM KAFKA (brokers = 'b', topic = 't', format = 'debezium')
---
ERROR:  table "scans" can't take Debezium's updates and deletes [invalid_definition]
HINT:   Give it a primary key, and don't make it append_only.

CREATE SOURCE s INTO scans FROM KAFKA (brokers = 'b', topic = 't', exact = false)
---
ERROR:  option "exact" is only for format = 'debezium' [invalid_definition]

CREATE SOURCE s INTO hubs FROM KAFKA (brokers = 'b', topic = 't')
---
ERROR:  "hubs" is a materialized view, not a table [wrong_object_type]

CREATE SOURCE s INTO trucks_refused FROM KAFKA (brokers = 'b', topic = 't', refused = 'scans')
---
ERROR:  table "scans" exists, and is not one for refused records [invalid_definition]
HINT:   Name another with refused = 'name', and it will be created.

CREATE SOURCE boards INTO scans FROM KAFKA (brokers = 'b', topic = 't')
---
ERROR:  sink "boards" already exists [duplicate_table]

CREATE SINK k FROM hubs INTO KAFKA (brokers = 'kafka-1:9093,kafka-2:9093', topic = 'hubs')
---
ERROR:  sink "boards" already writes to topic "hubs" [invalid_definition]
HINT:   Give each sink a topic of its own.

CREATE SINK k FROM scans INTO KAFKA (brokers = 'b', topic = 't')
---
ERROR:  "scans" is a table, not a materialized view [wrong_object_type]
HINT:   Create a materialized view that selects from it, and make a sink of that.

DROP SOURCE boards
---
ERROR:  source "boards" does not exist [undefined_object]

# What a connector needs can't be dropped from under it. Refused records outlive their source.
DROP TABLE trucks_refused
---
ERROR:  cannot drop "trucks_refused" because other objects depend on it [dependent_objects]
DETAIL: The source "trucks" depends on "trucks_refused".
HINT:   Use DROP ... CASCADE to drop the dependent objects too.

DROP TABLE scans CASCADE;
DROP SINK IF EXISTS boards;
SHOW SOURCES
---
name text, system text, tables text, address text, resource text, status text, refused_rows bigint, lag_records bigint, lag_bytes bigint, offsets jsonb, gateway text, error text, exact boolean
hubs ends: the view has been dropped

SHOW TABLES
---
name text
(trucks_refused)

# A PostgreSQL source names no tables, and a PostgreSQL sink may name several views.
CREATE MATERIALIZED VIEW a AS SELECT count(*) FROM trucks_refused;
CREATE MATERIALIZED VIEW b AS SELECT code FROM trucks_refused;
CREATE SOURCE erp FROM POSTGRES (host = 'db', database = 'erp', username = 'marrow', password = SECRET erp, publication = 'all');
CREATE SINK live FROM a, b INTO POSTGRES (host = 'db:5432', database = 'erp', username = 'marrow');
ALTER SOURCE erp PAUSE;
ALTER SINK live PAUSE;
SHOW SINKS
---
name text, system text, views text, address text, resource text, status text, lag_ms bigint, complete bigint, gateway text, error text, missed text
(live, postgres, a, b, db:5432, erp, paused, null, null, null, null, null)
09:00 a +1 (0)

CREATE SINK k FROM b INTO POSTGRES (host = 'db', database = 'erp', username = 'marrow')
---
ERROR:  sink "live" already writes to table "b" [invalid_definition]
HINT:   Give this sink another schema.

CREATE SOURCE s INTO trucks_refused FROM POSTGRES (host = 'db', database = 'erp', username = 'marrow', publication = 'all')
---
ERROR:  a PostgreSQL source takes its tables from its publication [invalid_definition]
HINT:   Leave out INTO.

CREATE SOURCE s FROM POSTGRES (host = 'postgres://marrow:hunter2@db/erp', database = 'erp', username = 'marrow', publication = 'all')
---
ERROR:  option "host" must be an address such as 'db.example.com:5432' [invalid_definition]

CREATE SOURCE s FROM POSTGRES (host = 'db', database = 'erp', username = 'marrow')
---
ERROR:  option "publication" is required [invalid_definition]

ALTER SOURCE erp SET (publication = 'other')
---
ERROR:  option "publication" cannot be altered [invalid_definition]
HINT:   Those that can are host, tls, tls_authority, tls_certificate, tls_key, username, password, on_refused, inherited_rows.

ALTER SINK live RESNAPSHOT
---
ERROR:  "live" is neither a PostgreSQL source nor an exact one of Debezium's [wrong_object_type]

# Upserts and change events need a key, and Avro needs one of those formats.
CREATE SINK k FROM b INTO KAFKA (brokers = 'b', topic = 't', format = 'upsert')
---
ERROR:  this format needs the option "key" [invalid_definition]

CREATE SINK k FROM b INTO KAFKA (brokers = 'b', topic = 't', avro_registry = 'http://registry:8081')
---
ERROR:  a sink writes Avro only with format = 'upsert' or 'debezium' [invalid_definition]

CREATE SOURCE s INTO trucks_refused FROM KAFKA (brokers = 'b', topic = 't', avro_registry = 'http://me:hunter2@registry')
---
ERROR:  option "avro_registry" must be a URL such as 'https://registry:8081' [invalid_definition]

# The table of refused records is where the source looks for it, whatever the search path is.
CREATE SCHEMA depot;
SET search_path = depot, public;
CREATE SOURCE s INTO trucks_refused FROM KAFKA (brokers = 'b', topic = 't', avro_registry = 'http://registry');
ALTER SOURCE s PAUSE;
SELECT count(*) FROM public.s_refused
---
count bigint
(0)

ALTER SOURCE s SET (avro_registry = DEFAULT)
---
ERROR:  a connector cannot change between JSON and Avro [invalid_definition]
