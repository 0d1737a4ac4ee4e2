-- Queries of the kinds that Metabase sends when it syncs a database, and when it asks a question.
SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ UNCOMMITTED;
SHOW timezone;

-- The tables, with their comments, sizes and privileges.
SELECT nspname AS schema, c.relname AS table, relkind, description, s.relid IS NOT NULL AS has_statistics,
  has_table_privilege(current_user, format('"%s"."%s"', nspname, c.relname), 'select') AS select,
  has_any_column_privilege(current_user, c.oid, 'select') AS may_read_some, has_schema_privilege(current_user, nspname, 'usage')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  LEFT JOIN pg_description ON objoid = c.oid AND objsubid = 0 AND classoid = 'pg_class'::regclass
  LEFT JOIN pg_stat_user_tables s ON (s.schemaname, s.relname) = (nspname, c.relname)
WHERE nspname !~ '^(pg_|information)' AND relkind IN ('r', 'v', 'm') ORDER BY 1, 2;

-- The columns. Those of materialized views come from pg_attribute, so information_schema must not list them too.
SELECT table_name::text, column_name::text, ordinal_position, format('%s', udt_name), is_nullable = 'YES', is_identity, is_generated,
  col_description(CAST(CAST(format('%I.%I', table_schema, table_name) AS regclass) AS oid), ordinal_position),
  (table_name, column_name) IN (
    SELECT k.table_name, k.column_name FROM information_schema.table_constraints
      JOIN information_schema.key_column_usage k USING (constraint_name) WHERE constraint_type = 'PRIMARY KEY')
FROM information_schema.columns WHERE table_schema !~ '^(pg_|information)'
UNION ALL
SELECT relname, attname, attnum, format('%s', typname), false, NULL, NULL, col_description(c.oid, attnum), false
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid WHERE relkind = 'm' AND attnum >= 1
ORDER BY 1, 3;

-- The enums, the foreign keys and the indexed columns.
SELECT typname FROM pg_type WHERE oid IN (SELECT DISTINCT enumtypid FROM pg_enum);
SELECT conname, attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) WHERE contype = 'f'::char;
SELECT relname, trim(BOTH '"' FROM pg_get_indexdef(indexrelid, place, false)) FROM (
  SELECT relname, indexrelid, (information_schema._pg_expandarray(indkey)).n AS place
  FROM pg_index JOIN pg_class c ON c.oid = indrelid
  WHERE relnamespace = 'public'::regnamespace AND pg_get_expr(indpred, indrelid) IS NULL) AS keys
ORDER BY 1, 2;

-- A test that a table can be read, a sample of its values, and a question by week.
BEGIN READ ONLY;
SELECT TRUE AS "_" FROM "public"."stock" WHERE 1 <> 1 LIMIT 0;
SELECT SUBSTRING("public"."hubs"."name", 1, 1234) AS "substring1" FROM "public"."hubs" ORDER BY 1 LIMIT 10000;
SELECT DATE_TRUNC('week', "public"."parcels"."booked_at" + INTERVAL '1 day') + INTERVAL '-1 day' AS "booked_at", COUNT(*) AS "count"
FROM "public"."parcels" WHERE "public"."parcels"."state" <> CAST('booked' AS "state")
GROUP BY DATE_TRUNC('week', "public"."parcels"."booked_at" + INTERVAL '1 day') + INTERVAL '-1 day' ORDER BY 1 ASC;
COMMIT;
