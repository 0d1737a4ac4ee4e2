-- The SQL standard's catalog. Unlike PostgreSQL's, it lists materialized views as views, so that tools offer them,
-- unless the setting `list_materialized_views` is off.

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, name AS schema_name, 'deltaflow' AS schema_owner FROM pg_df_namespaces;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name,
  CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
  CASE WHEN kind = 'r' AND n.name NOT IN ('pg_catalog', 'information_schema') THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace
WHERE kind <> 'i' AND (kind <> 'm' OR current_setting('list_materialized_views')::bool);

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name, query AS view_definition,
  'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_df_classes c JOIN pg_df_namespaces n ON n.oid = namespace
WHERE kind = 'v' OR kind = 'm' AND current_setting('list_materialized_views')::bool;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name, a.name AS column_name,
  position::int AS ordinal_position, default_text AS column_default,
  CASE WHEN is_required THEN 'NO' ELSE 'YES' END AS is_nullable,
  CASE category WHEN 'A' THEN 'ARRAY' WHEN 'E' THEN 'USER-DEFINED' ELSE t.spelled END AS data_type,
  CASE WHEN t.name IN ('varchar', 'bpchar') AND modifier >= 0 THEN modifier - 4 END AS character_maximum_length,
  CASE WHEN t.name = 'numeric' AND modifier >= 0 THEN (modifier - 4) >> 16 WHEN t.name = 'float4' THEN 24
    WHEN t.name = 'float8' THEN 53 WHEN t.name IN ('int2', 'int4', 'int8') THEN 8 * t.size END AS numeric_precision,
  CASE WHEN t.name = 'numeric' THEN 10 WHEN category = 'N' THEN 2 END AS numeric_precision_radix,
  CASE WHEN t.name = 'numeric' AND modifier >= 0 THEN (modifier - 4) & 65535
    WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
  CASE WHEN t.name = 'date' THEN 0 WHEN category IN ('D', 'T') THEN coalesce(nullif(modifier, -1), 6) END AS datetime_precision,
  CASE a.collation_oid WHEN 811 THEN 'pg_c_utf8' WHEN 950 THEN 'C' WHEN 951 THEN 'POSIX' WHEN 962 THEN 'ucs_basic' END
    AS collation_name, NULL::text AS domain_name, current_database() AS udt_catalog,
  u.name AS udt_schema, t.name AS udt_name, 'NO' AS is_identity, NULL::text AS identity_generation,
  NULL::text AS identity_start, NULL::text AS identity_increment, NULL::text AS identity_maximum,
  NULL::text AS identity_minimum, 'NO' AS identity_cycle, 'NEVER' AS is_generated, NULL::text AS generation_expression,
  CASE kind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
FROM pg_df_columns a JOIN pg_df_classes c ON c.oid = class JOIN pg_df_types t ON t.oid = type
  JOIN pg_df_namespaces n ON n.oid = c.namespace JOIN pg_df_namespaces u ON u.oid = t.namespace
WHERE kind <> 'i' AND (kind <> 'm' OR current_setting('list_materialized_views')::bool)
ORDER BY class, position;

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, n.name AS constraint_schema, k.name AS constraint_name,
  current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name,
  'PRIMARY KEY' AS constraint_type, 'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM pg_df_keys k JOIN pg_df_classes c ON c.oid = table_oid JOIN pg_df_namespaces n ON n.oid = k.namespace;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, n.name AS constraint_schema, k.name AS constraint_name,
  current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name, a.name AS column_name,
  position::int AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM pg_df_keys k JOIN pg_df_classes c ON c.oid = table_oid JOIN pg_df_columns a ON class = index_oid
  JOIN pg_df_namespaces n ON n.oid = k.namespace;

CREATE VIEW information_schema.constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema.key_column_usage;

CREATE VIEW information_schema.table_privileges AS
SELECT current_user AS grantor, grantee, current_database() AS table_catalog, n.name AS table_schema, c.name AS table_name,
  privilege AS privilege_type, 'NO' AS is_grantable
FROM pg_df_grants JOIN pg_df_classes c ON c.oid = class JOIN pg_df_namespaces n ON n.oid = namespace;

CREATE VIEW information_schema.role_table_grants AS SELECT * FROM information_schema.table_privileges;

-- These tables describe features that DeltaFlow lacks, so they are empty.

CREATE TABLE information_schema.referential_constraints (
  constraint_catalog text, constraint_schema text, constraint_name text, unique_constraint_catalog text,
  unique_constraint_schema text, unique_constraint_name text, match_option text, update_rule text, delete_rule text
);
CREATE TABLE information_schema.routines (
  specific_name text, routine_catalog text, routine_schema text, routine_name text, routine_type text, data_type text
);
CREATE TABLE information_schema.sequences (sequence_catalog text, sequence_schema text, sequence_name text, data_type text);
