-- The base tables of the system catalog. rows.rs fills them, with the columns in this order.
-- A `spelled` column holds a name with any quotes that it needs.

-- `searched` is the position of a schema in the search path.
CREATE TABLE pg_df_namespaces (oid oid, name text, searched int4);

CREATE TABLE pg_df_classes (
  oid oid, namespace oid, name text, spelled text, kind text, width int2, has_key bool, options text[], query text,
  is_visible bool, checks int2
);

CREATE TABLE pg_df_columns (
  class oid, position int2, type oid, size int2, modifier int4, name text, spelled text, is_required bool, collation_oid oid,
  default_text text
);

CREATE TABLE pg_df_checks (oid oid, table_oid oid, name text, condition text);

CREATE TABLE pg_df_keys (
  table_oid oid, index_oid oid, constraint_oid oid, name text, spelled text, spelled_table text, spelled_columns text,
  positions int2vector, zeros int2vector, namespace oid
);

CREATE TABLE pg_df_types (
  oid oid, size int2, element oid, array_oid oid, name text, spelled text, category text, collation_oid oid, namespace oid
);

CREATE TABLE pg_df_settings (name text, value text);
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel text);
