-- PostgreSQL 15's catalog, with the columns that tools read. One user, whose OID is 10, owns everything.

CREATE VIEW pg_namespace AS
SELECT oid, name AS nspname, 10::oid AS nspowner, NULL::text[] AS nspacl FROM pg_df_namespaces;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, namespace AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype, 10::oid AS relowner,
  CASE kind WHEN 'i' THEN 403 WHEN 'v' THEN 0 ELSE 2 END::oid AS relam, 0::oid AS reltablespace, 0 AS relpages,
  (-1)::real AS reltuples, 0::oid AS reltoastrelid, has_key AS relhasindex, false AS relisshared, 'p' AS relpersistence,
  kind AS relkind, width AS relnatts, checks AS relchecks, false AS relhasrules, false AS relhastriggers,
  false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
  CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END AS relreplident, false AS relispartition, NULL::text[] AS relacl,
  options AS reloptions, NULL::text AS relpartbound
FROM pg_df_classes;

CREATE VIEW pg_attribute AS
SELECT class AS attrelid, name AS attname, type AS atttypid, -1 AS attstattarget, size AS attlen, position AS attnum,
  0 AS attndims, modifier AS atttypmod, 'p' AS attstorage, '' AS attcompression, is_required AS attnotnull,
  default_text IS NOT NULL AS atthasdef, false AS atthasmissing, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
  true AS attislocal, 0 AS attinhcount, collation_oid AS attcollation, NULL::text[] AS attacl,
  NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM pg_df_columns;

CREATE VIEW pg_attrdef AS
SELECT class * 2048 + position AS oid, class AS adrelid, position AS adnum, default_text AS adbin
FROM pg_df_columns WHERE default_text IS NOT NULL;

-- No value has the type `name`, but JDBC learns from its size how long names may be.
CREATE VIEW pg_type AS
SELECT oid, name AS typname, namespace AS typnamespace, 10::oid AS typowner, size AS typlen,
  CASE category WHEN 'E' THEN 'e' ELSE 'b' END AS typtype,
  category AS typcategory, true AS typisdefined, ',' AS typdelim, 0::oid AS typrelid, element AS typelem,
  array_oid AS typarray, CASE WHEN left(name, 1) = '_' THEN 'array_in' WHEN category = 'E' THEN 'enum_in' ELSE name || 'in' END AS typinput,
  CASE WHEN left(name, 1) = '_' THEN 'array_recv' WHEN category = 'E' THEN 'enum_recv' ELSE name || 'recv' END AS typreceive,
  false AS typnotnull,
  0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, collation_oid AS typcollation, NULL::text AS typdefault,
  NULL::text[] AS typacl
FROM (SELECT * FROM pg_df_types UNION ALL SELECT 19, 64::int2, 0, 0, 'name', 'name', 'S', 100, 11) AS types;

CREATE VIEW pg_index AS
SELECT index_oid AS indexrelid, table_oid AS indrelid, cardinality(positions)::int2 AS indnatts,
  cardinality(positions)::int2 AS indnkeyatts, true AS indisunique, false AS indnullsnotdistinct, true AS indisprimary,
  false AS indisexclusion, true AS indimmediate, false AS indisclustered, true AS indisvalid, true AS indisready,
  true AS indislive, false AS indisreplident, positions AS indkey, zeros AS indcollation, zeros AS indclass,
  zeros AS indoption, NULL::text AS indexprs, NULL::text AS indpred
FROM pg_df_keys;

CREATE VIEW pg_constraint AS
SELECT constraint_oid AS oid, name AS conname, namespace AS connamespace, 'p' AS contype, false AS condeferrable,
  false AS condeferred, true AS convalidated, table_oid AS conrelid, 0::oid AS contypid, index_oid AS conindid,
  0::oid AS conparentid, 0::oid AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype,
  true AS conislocal, true AS connoinherit, positions::int2[] AS conkey, NULL::int2[] AS confkey, NULL::text AS conbin
FROM pg_df_keys
UNION ALL
SELECT k.oid, k.name, namespace, 'c', false, false, true, table_oid, 0, 0, 0, 0, ' ', ' ', ' ', true, false, NULL, NULL, condition
FROM pg_df_checks k JOIN pg_df_classes c ON c.oid = table_oid;

CREATE VIEW pg_tables AS
SELECT n.name AS schemaname, c.name AS tablename, 'deltaflow' AS tableowner, NULL::text AS tablespace,
  has_key AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'r';

CREATE VIEW pg_views AS
SELECT n.name AS schemaname, c.name AS viewname, 'deltaflow' AS viewowner, query AS definition
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'v';

CREATE VIEW pg_matviews AS
SELECT n.name AS schemaname, c.name AS matviewname, 'deltaflow' AS matviewowner, NULL::text AS tablespace,
  false AS hasindexes, true AS ispopulated, query AS definition
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'm';

CREATE VIEW pg_indexes AS
SELECT n.name AS schemaname, c.name AS tablename, k.name AS indexname, NULL::text AS tablespace,
  pg_get_indexdef(index_oid) AS indexdef
FROM pg_df_keys k JOIN pg_df_classes c ON c.oid = table_oid JOIN pg_df_namespaces n ON n.oid = k.namespace;

CREATE VIEW pg_settings AS SELECT name, value AS setting, NULL::text AS unit FROM pg_df_settings;

CREATE VIEW pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'c' AS datlocprovider,
  false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace, 'C' AS datcollate,
  'C' AS datctype, NULL::text AS daticulocale, NULL::text[] AS datacl;

CREATE VIEW pg_roles AS
SELECT 10::oid AS oid, 'deltaflow' AS rolname, true AS rolsuper, true AS rolinherit, true AS rolcreaterole,
  false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
  NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig;

CREATE VIEW pg_user AS SELECT rolname AS usename, oid AS usesysid, rolsuper AS usesuper FROM pg_roles WHERE rolcanlogin;

CREATE VIEW pg_am AS
SELECT * FROM (VALUES (2::oid, 'heap', 't'), (403, 'btree', 'i')) AS methods (oid, amname, amtype);

CREATE VIEW pg_collation AS
SELECT oid, collname, 11::oid AS collnamespace FROM (VALUES (100::oid, 'default'), (950, 'C')) AS known (oid, collname);

CREATE VIEW pg_tablespace AS SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner;

-- These tables describe features that DeltaFlow lacks, so they are empty.

CREATE TABLE pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_depend (classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype text);
CREATE TABLE pg_extension (oid oid, extname text, extowner oid, extnamespace oid, extversion text);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_opclass (oid oid, opcmethod oid, opcname text, opcnamespace oid, opcintype oid, opcdefault bool);
CREATE TABLE pg_policy (
  oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text, polwithcheck text
);
CREATE TABLE pg_proc (
  oid oid, proname text, pronamespace oid, proowner oid, prokind text, proretset bool, pronargs int2, prorettype oid,
  proargtypes oid[], proallargtypes oid[], proargmodes text[], proargnames text[], prosrc text
);
CREATE TABLE pg_publication (oid oid, pubname text, puballtables bool);
CREATE TABLE pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_rewrite (oid oid, rulename text, ev_class oid, ev_enabled text);
CREATE TABLE pg_sequence (
  seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool
);
CREATE TABLE pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget int4, stxkind text[]);
CREATE TABLE pg_trigger (oid oid, tgrelid oid, tgname text, tgenabled text, tgisinternal bool, tgconstraint oid);
