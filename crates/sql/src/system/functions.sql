-- The functions that tools call on the catalog. A call is replaced by the body, with the arguments in it.
-- Each `max` aggregates at most one row. It tells the planner that the subquery needs no check for several rows.

CREATE FUNCTION regclass_in(text) RETURN
  (SELECT max(oid) FROM pg_df_spellings WHERE NOT is_type AND spelled = regexp_replace($1, '^"?deltaflow"?\.(.*\.)', '\1'));
CREATE FUNCTION regclass_out(oid) RETURN coalesce((SELECT max(spelled) FROM pg_df_classes WHERE oid = $1), $1::text);
CREATE FUNCTION regtype_in(text) RETURN (SELECT max(oid) FROM pg_df_spellings WHERE is_type AND spelled = $1);
CREATE FUNCTION regtype_out(oid) RETURN coalesce((SELECT max(spelled) FROM pg_df_types WHERE oid = $1), $1::text);
CREATE FUNCTION regnamespace_in(text) RETURN (SELECT max(oid) FROM pg_df_namespaces WHERE name = $1);
CREATE FUNCTION regnamespace_out(oid) RETURN coalesce((SELECT max(name) FROM pg_df_namespaces WHERE oid = $1), $1::text);
CREATE FUNCTION regclass_array_out(oid[]) RETURN CASE WHEN $1 IS NOT NULL THEN ARRAY(SELECT regclass_out(o) FROM unnest($1) o) END;
CREATE FUNCTION regtype_array_out(oid[]) RETURN CASE WHEN $1 IS NOT NULL THEN ARRAY(SELECT regtype_out(o) FROM unnest($1) o) END;
CREATE FUNCTION regnamespace_array_out(oid[]) RETURN CASE WHEN $1 IS NOT NULL THEN ARRAY(SELECT regnamespace_out(o) FROM unnest($1) o) END;

-- The modifier goes after the first word of the name of a time, and otherwise at the end or before an array's brackets.
CREATE FUNCTION format_type(oid, int4) RETURN CASE
  WHEN $2 >= 0 AND $1 IN ('time'::regtype::oid, 'timestamp'::regtype::oid, 'timestamptz'::regtype::oid)
    THEN replace(regtype_out($1), ' with', format('(%s) with', $2))
  WHEN $2 >= 4 AND $1 IN ('numeric'::regtype::oid, 'numeric[]'::regtype::oid)
    THEN replace(regtype_out($1), 'numeric', format('numeric(%s,%s)', ($2 - 4) >> 16, ($2 - 4) & 65535))
  WHEN $2 >= 4 THEN regexp_replace(regtype_out($1), '^character( varying)?', format('\&(%s)', $2 - 4))
  ELSE regtype_out($1) END;

CREATE FUNCTION current_schemas(bool) RETURN CASE WHEN $1 THEN ARRAY['pg_catalog'] END
  || ARRAY(SELECT name FROM pg_df_namespaces WHERE searched IS NOT NULL ORDER BY searched);
CREATE FUNCTION pg_table_is_visible(oid) RETURN (SELECT bool_or(is_visible) FROM pg_df_classes WHERE oid = $1);
CREATE FUNCTION pg_type_is_visible(oid) RETURN (SELECT bool_or(is_type_visible) FROM pg_df_types WHERE oid = $1);
CREATE FUNCTION pg_function_is_visible(oid) RETURN $1 > 0;
CREATE FUNCTION pg_collation_is_visible(oid) RETURN $1 > 0;
CREATE FUNCTION pg_get_userbyid(oid) RETURN (SELECT max(rolname) FROM pg_roles WHERE oid = $1);
CREATE FUNCTION pg_encoding_to_char(int4) RETURN CASE $1 WHEN 6 THEN 'UTF8' END;
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_relation_is_publishable(oid) RETURN false;

CREATE FUNCTION parse_ident(text) RETURN CASE WHEN $1 IS NOT NULL THEN ARRAY(
  SELECT coalesce(replace(part[1], '""', '"'), lower(part[2]))
  FROM regexp_matches($1, '"((?:[^"]|"")+)"|([^."\s]+)', 'g') AS part) END;

-- Only the session's own role is known, so the answer for any other is null. Every role may use every schema.

CREATE FUNCTION has_table_privilege(regclass, text) RETURN
  (SELECT count(*) > 0 FROM pg_df_privileges WHERE class = $1 AND privilege = ANY (regexp_split_to_array(upper(trim($2)), ' *, *')));
CREATE FUNCTION has_table_privilege(text, regclass, text) RETURN CASE WHEN $1 = current_user THEN has_table_privilege($2, $3) END;
CREATE FUNCTION has_any_column_privilege(regclass, text) RETURN has_table_privilege($1, $2);
CREATE FUNCTION has_any_column_privilege(text, regclass, text) RETURN has_table_privilege($1, $2, $3);
CREATE FUNCTION has_schema_privilege(regnamespace, text) RETURN upper($2) = 'USAGE' OR current_setting('is_superuser')::bool;
CREATE FUNCTION has_schema_privilege(text, regnamespace, text) RETURN CASE WHEN $1 = current_user THEN has_schema_privilege($2, $3) END;

CREATE FUNCTION pg_get_viewdef(regclass) RETURN (SELECT max(query) FROM pg_df_classes WHERE oid = $1);
CREATE FUNCTION pg_get_viewdef(regclass, bool) RETURN pg_get_viewdef($1);
CREATE FUNCTION pg_get_constraintdef(oid) RETURN coalesce(
  (SELECT 'PRIMARY KEY (' || max(spelled_columns) || ')' FROM pg_df_keys WHERE constraint_oid = $1),
  (SELECT 'CHECK (' || max(condition) || ')' FROM pg_df_checks WHERE oid = $1));
CREATE FUNCTION pg_get_constraintdef(oid, bool) RETURN pg_get_constraintdef($1);
CREATE FUNCTION pg_get_indexdef(oid) RETURN (
  SELECT max(format('CREATE %sINDEX %s ON %s USING %s (%s)', CASE WHEN is_key THEN 'UNIQUE ' END, spelled, spelled_table, method, spelled_columns))
  FROM pg_df_indexes WHERE index_oid = $1);
CREATE FUNCTION pg_get_indexdef(oid, int4, bool) RETURN CASE $2
  WHEN 0 THEN pg_get_indexdef($1)
  ELSE (SELECT max(spelled) FROM pg_df_columns WHERE class = $1 AND position = $2) END;

CREATE FUNCTION pg_get_expr(text, oid) RETURN $1;
CREATE FUNCTION pg_get_expr(text, oid, bool) RETURN $1;
CREATE FUNCTION col_description(oid, int4) RETURN
  (SELECT max(description) FROM pg_description WHERE objoid = $1 AND objsubid = $2);
CREATE FUNCTION obj_description(oid) RETURN col_description($1, 0);
CREATE FUNCTION obj_description(oid, text) RETURN col_description($1, 0);

CREATE FUNCTION pg_size_pretty(int8) RETURN CASE
  WHEN abs($1) < 10240 THEN $1 || ' bytes'
  WHEN abs($1) < 10240 << 10 THEN round($1 / 1024.0) || ' kB'
  WHEN abs($1) < 10240::int8 << 20 THEN round($1 / 1048576.0) || ' MB'
  ELSE round($1 / 1073741824.0) || ' GB' END;

-- The catalog does not know sizes. The workers report them in /metrics.

CREATE FUNCTION pg_table_size(regclass) RETURN NULL::int8;
CREATE FUNCTION pg_relation_size(regclass) RETURN NULL::int8;
CREATE FUNCTION pg_total_relation_size(regclass) RETURN NULL::int8;
CREATE FUNCTION pg_indexes_size(regclass) RETURN NULL::int8;

-- These functions describe features that DeltaFlow lacks.

CREATE FUNCTION pg_advisory_unlock_all() RETURN '';
CREATE FUNCTION pg_my_temp_schema() RETURN 0::oid;
CREATE FUNCTION pg_is_other_temp_schema(oid) RETURN false;
CREATE FUNCTION shobj_description(oid, text) RETURN NULL::text;
CREATE FUNCTION pg_get_function_arguments(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_result(oid) RETURN NULL::text;
CREATE FUNCTION pg_tablespace_location(oid) RETURN left($1::text, 0);
CREATE FUNCTION pg_get_partkeydef(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_triggerdef(oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(oid, bool) RETURN NULL::text;
CREATE FUNCTION pg_get_serial_sequence(text, text) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(oid) RETURN NULL::text;
