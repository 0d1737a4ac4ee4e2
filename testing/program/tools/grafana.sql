-- Queries of the kinds that Grafana's PostgreSQL data source sends: its builder's lists, and a time-series panel.
SELECT current_setting('server_version_num')::int / 10000;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT schema_name FROM information_schema.schemata WHERE schema_name !~ '^(pg_|information)' ORDER BY 1;

-- The builder offers the tables along the search path, and then the columns of the one that was picked.
SELECT quote_ident(table_name) FROM information_schema.tables
WHERE table_name <> 'stock' AND quote_ident(table_schema) IN (
  SELECT CASE WHEN trim(path[at]) = '"$user"' THEN user ELSE trim(path[at]) END
  FROM string_to_array(current_setting('search_path'), ',') path,
    generate_series(array_lower(path, 1), array_upper(path, 1)) AS at)
ORDER BY 1;
SELECT quote_ident(column_name), data_type FROM information_schema.columns
WHERE array_length(parse_ident('"Old Days".Depots'), 1) = 2
  AND ARRAY[table_schema::text, table_name::text] = parse_ident('"Old Days".Depots')
ORDER BY ordinal_position;

-- A panel, with its macros for the time range and the bucket written out.
SELECT floor(extract(epoch FROM booked_at) / 3600) * 3600 AS "time", state::text AS metric, count(*) FROM parcels
WHERE booked_at BETWEEN '2026-03-01T00:00:00Z' AND '2026-03-02T00:00:00.123Z' GROUP BY 1, 2 ORDER BY 1, 2;
