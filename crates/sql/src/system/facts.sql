-- The base tables of the system catalog. rows.rs fills them, with the columns in this order.
-- A `spelled` column holds a name with any quotes that it needs.

-- `searched` is the position of a schema in the search path.
CREATE TABLE pg_df_namespaces (oid oid, name name, searched int4);

-- By `time_zone` and `date_order` the dbt adapter knows whether its session would give a view another meaning.
CREATE TABLE pg_df_classes (
  oid oid, namespace oid, name name, spelled text, kind text, width int2, has_index bool, options text[], query text,
  is_visible bool, checks int2, access_method oid, time_zone text, date_order text
);

-- Each way in which a query may write the name of a class or a type.
CREATE TABLE pg_df_spellings (oid oid, is_type bool, spelled text);

-- `positions` lists the columns that the view reads of a table, or knows of a view. By them the dbt adapter knows whether an added column
-- would change the view.
CREATE TABLE pg_df_dependencies (view_oid oid, class oid, positions text);

-- By this hash the dbt adapter knows whether a connector has the options of its model.
CREATE TABLE pg_df_connectors (name text, options int8);

-- What the session's role may do, and the grants that it may know of.
CREATE TABLE pg_df_privileges (class oid, privilege text);
CREATE TABLE pg_df_grants (class oid, grantee text, privilege text);

CREATE TABLE pg_df_columns (
  class oid, position int2, type oid, size int2, modifier int4, name name, spelled text, is_required bool, collation_oid oid,
  default_text text
);

CREATE TABLE pg_df_checks (oid oid, table_oid oid, name name, condition text);

-- The declared indexes, and one for each primary key.
CREATE TABLE pg_df_indexes (
  table_oid oid, index_oid oid, name name, spelled text, spelled_table text, spelled_columns text, method text,
  positions int2vector, zeros int2vector, options int2vector, namespace oid, is_key bool
);
CREATE VIEW pg_df_keys AS SELECT *, (index_oid + 1)::oid AS constraint_oid FROM pg_df_indexes WHERE is_key;

CREATE TABLE pg_df_types (
  oid oid, size int2, element oid, array_oid oid, name name, spelled text, category text, collation_oid oid, namespace oid,
  input text, output text, receive text, send text, is_type_visible bool
);

CREATE TABLE pg_df_settings (name text, value text);
CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel name);

CREATE TABLE pg_cursors (name text, is_holdable bool);
