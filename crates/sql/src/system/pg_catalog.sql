-- PostgreSQL 15's catalog, with the columns that tools read. One user, whose OID is 10, owns everything.

CREATE VIEW pg_namespace AS
SELECT oid, name AS nspname, 10::oid AS nspowner, NULL::text[] AS nspacl FROM pg_df_namespaces;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, namespace AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype, 10::oid AS relowner,
  access_method AS relam, 0::oid AS reltablespace, 0 AS relpages,
  (-1)::real AS reltuples, 0::oid AS reltoastrelid, has_index AS relhasindex, false AS relisshared, 'p'::"char" AS relpersistence,
  kind::"char" AS relkind, width AS relnatts, checks AS relchecks, false AS relhasrules, false AS relhastriggers,
  false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
  CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END::"char" AS relreplident, false AS relispartition, NULL::text[] AS relacl,
  options AS reloptions, NULL::text AS relpartbound
FROM pg_df_classes;

CREATE VIEW pg_attribute AS
SELECT class AS attrelid, name AS attname, type AS atttypid, -1 AS attstattarget, size AS attlen, position AS attnum,
  (type IN (SELECT oid FROM pg_df_types WHERE category = 'A'))::int AS attndims,
  modifier AS atttypmod, 'p'::"char" AS attstorage, ''::"char" AS attcompression,
  is_required AS attnotnull,
  default_text IS NOT NULL AS atthasdef, false AS atthasmissing, ''::"char" AS attidentity, ''::"char" AS attgenerated,
  false AS attisdropped,
  true AS attislocal, 0 AS attinhcount, collation_oid AS attcollation, NULL::text[] AS attacl,
  NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM pg_df_columns ORDER BY class, position;

CREATE VIEW pg_attrdef AS
SELECT (class * 2048 + position)::int8 AS oid, class AS adrelid, position AS adnum, default_text AS adbin
FROM pg_df_columns WHERE default_text IS NOT NULL;

CREATE VIEW pg_type AS
SELECT oid, name AS typname, namespace AS typnamespace, 10::oid AS typowner, size AS typlen,
  CASE category WHEN 'E' THEN 'e' WHEN 'P' THEN 'p' ELSE 'b' END::"char" AS typtype, category::"char" AS typcategory, true AS typisdefined,
  ','::"char" AS typdelim, 0::oid AS typrelid, element AS typelem, array_oid AS typarray, input::regproc AS typinput,
  output::regproc AS typoutput, receive::regproc AS typreceive, send::regproc AS typsend, false AS typnotnull,
  0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, collation_oid AS typcollation, NULL::text AS typdefault,
  NULL::text[] AS typacl
FROM pg_df_types;

-- Each view has one rule, as in PostgreSQL, and it is the rule that depends on what the view reads.
CREATE VIEW pg_rewrite AS
SELECT (oid + 1)::oid AS oid, '_RETURN' AS rulename, oid AS ev_class, '1'::"char" AS ev_type, 'O'::"char" AS ev_enabled
FROM pg_df_classes WHERE query IS NOT NULL;

CREATE VIEW pg_depend AS
SELECT 'pg_rewrite'::regclass::oid AS classid, (view_oid + 1)::oid AS objid, 0 AS objsubid,
  'pg_class'::regclass::oid AS refclassid, class AS refobjid, 0 AS refobjsubid,
  CASE class WHEN view_oid THEN 'i' ELSE 'n' END::"char" AS deptype
FROM (SELECT view_oid, class FROM pg_df_dependencies
  UNION ALL SELECT oid, oid FROM pg_df_classes WHERE query IS NOT NULL) AS pairs;

CREATE VIEW pg_index AS
SELECT index_oid AS indexrelid, table_oid AS indrelid, cardinality(positions)::int2 AS indnatts,
  cardinality(positions)::int2 AS indnkeyatts, is_key AS indisunique, false AS indnullsnotdistinct, is_key AS indisprimary,
  false AS indisexclusion, true AS indimmediate, false AS indisclustered, true AS indisvalid, true AS indisready,
  true AS indislive, false AS indisreplident, positions AS indkey, zeros AS indcollation, zeros AS indclass,
  options AS indoption, NULL::text AS indexprs, NULL::text AS indpred
FROM pg_df_indexes;

CREATE VIEW pg_constraint AS
SELECT constraint_oid AS oid, name AS conname, namespace AS connamespace, 'p'::"char" AS contype, false AS condeferrable,
  false AS condeferred, true AS convalidated, table_oid AS conrelid, 0::oid AS contypid, index_oid AS conindid,
  0::oid AS conparentid, 0::oid AS confrelid, ' '::"char" AS confupdtype, ' '::"char" AS confdeltype,
  ' '::"char" AS confmatchtype,
  true AS conislocal, true AS connoinherit, positions[0:] AS conkey, NULL::int2[] AS confkey, NULL::text AS conbin
FROM pg_df_keys
UNION ALL
SELECT k.oid, k.name, namespace, 'c', false, false, true, table_oid, 0, 0, 0, 0, ' ', ' ', ' ', true, false, NULL, NULL, condition
FROM pg_df_checks k JOIN pg_df_classes c ON c.oid = table_oid;

CREATE VIEW pg_tables AS
SELECT n.name AS schemaname, c.name AS tablename, 'deltaflow' AS tableowner, NULL::text AS tablespace,
  has_index AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'r';

CREATE VIEW pg_views AS
SELECT n.name AS schemaname, c.name AS viewname, 'deltaflow' AS viewowner, query AS definition
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'v';

CREATE VIEW pg_matviews AS
SELECT n.name AS schemaname, c.name AS matviewname, 'deltaflow' AS matviewowner, NULL::text AS tablespace,
  has_index AS hasindexes, true AS ispopulated, query AS definition
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind = 'm';

CREATE VIEW pg_indexes AS
SELECT n.name AS schemaname, c.name AS tablename, k.name AS indexname, NULL::text AS tablespace,
  pg_get_indexdef(index_oid) AS indexdef
FROM pg_df_indexes k JOIN pg_df_classes c ON c.oid = table_oid JOIN pg_df_namespaces n ON n.oid = k.namespace;

-- The catalog does not count rows or reads.
CREATE VIEW pg_stat_all_tables AS
SELECT c.oid AS relid, n.name AS schemaname, c.name AS relname, NULL::int8 AS n_live_tup, NULL::int8 AS n_dead_tup
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace WHERE kind IN ('r', 'm');

CREATE VIEW pg_stat_user_tables AS SELECT * FROM pg_stat_all_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema');
CREATE VIEW pg_statio_all_tables AS SELECT relid, schemaname, relname FROM pg_stat_all_tables;
CREATE VIEW pg_statio_user_tables AS SELECT relid, schemaname, relname FROM pg_stat_user_tables;

CREATE VIEW pg_stat_user_indexes AS
SELECT relid, index_oid AS indexrelid, schemaname, relname, name AS indexrelname, NULL::int8 AS idx_scan
FROM pg_stat_user_tables JOIN pg_df_indexes ON table_oid = relid;

CREATE VIEW pg_settings AS SELECT name, value AS setting, NULL::text AS unit FROM pg_df_settings;

CREATE VIEW pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'b' AS datlocprovider,
  false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663::oid AS dattablespace, 'C' AS datcollate,
  'C.UTF-8' AS datctype, 'C.UTF-8' AS datlocale, NULL::text AS daticulocale, NULL::text[] AS datacl;

CREATE VIEW pg_roles AS
SELECT 10::oid AS oid, 'deltaflow' AS rolname, true AS rolsuper, true AS rolinherit, true AS rolcreaterole,
  false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
  NULL::timestamptz AS rolvaliduntil, false AS rolbypassrls, NULL::text[] AS rolconfig;

CREATE VIEW pg_user AS SELECT rolname AS usename, oid AS usesysid, rolsuper AS usesuper FROM pg_roles WHERE rolcanlogin;

CREATE VIEW pg_am AS
SELECT * FROM (VALUES (2::oid, 'heap', 't'), (403, 'btree', 'i'), (405, 'hash', 'i')) AS methods (oid, amname, amtype);

CREATE VIEW pg_collation AS
SELECT oid, collname, 11::oid AS collnamespace, 10::oid AS collowner, collprovider, true AS collisdeterministic,
  collencoding, collctype AS collcollate, collctype, colllocale, NULL::text AS colliculocale
FROM (VALUES (100::oid, 'default', 'd', -1, NULL, NULL), (811, 'pg_c_utf8', 'b', 6, NULL, 'C.UTF-8'),
    (950, 'C', 'c', -1, 'C', NULL), (951, 'POSIX', 'c', -1, 'POSIX', NULL), (962, 'ucs_basic', 'b', 6, NULL, 'C'))
  AS known (oid, collname, collprovider, collencoding, collctype, colllocale);

CREATE VIEW pg_tablespace AS SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner;

-- These tables describe features that DeltaFlow lacks, so they are empty.

CREATE TABLE pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_extension (oid oid, extname text, extowner oid, extnamespace oid, extversion text);
CREATE TABLE pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_opclass (oid oid, opcmethod oid, opcname text, opcnamespace oid, opcintype oid, opcdefault bool);
CREATE TABLE pg_language (oid oid, lanname text);
CREATE TABLE pg_policies (
  schemaname text, tablename text, policyname text, permissive text, roles text[], cmd text, qual text, with_check text
);
CREATE TABLE pg_policy (
  oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text, polwithcheck text
);
CREATE TABLE pg_proc (
  oid oid, proname text, pronamespace oid, proowner oid, prokind text, proretset bool, pronargs int2, prorettype oid,
  proargtypes oid[], proallargtypes oid[], proargmodes text[], proargnames text[], proargdefaults text, prosrc text,
  prolang oid
);
CREATE TABLE pg_publication (oid oid, pubname text, puballtables bool);
CREATE TABLE pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector);
CREATE TABLE pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_sequence (
  seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool
);
CREATE TABLE pg_sequences (
  schemaname text, sequencename text, sequenceowner text, data_type text, start_value int8, min_value int8, max_value int8,
  increment_by int8, cycle bool, cache_size int8, last_value int8
);
CREATE TABLE pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget int4, stxkind text[]);
CREATE TABLE pg_trigger (oid oid, tgrelid oid, tgname text, tgenabled text, tgisinternal bool, tgconstraint oid);
