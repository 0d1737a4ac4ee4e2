"""A query like TypeORM's for a table's columns is refused as too complex once there are hundreds of tables."""

from rig import Serve, must, sql, verdict

QUERY = """SELECT c.*, format_type(a.atttypid, a.atttypmod), (udt_schema || '.' || udt_name)::regtype::text,
    col_description((quote_ident(table_schema) || '.' || quote_ident(table_name))::regclass::oid, ordinal_position)
    FROM information_schema.columns c LEFT JOIN pg_attribute a ON a.attname = column_name AND a.attrelid = (
        SELECT r.oid FROM pg_class r LEFT JOIN pg_namespace s ON s.oid = r.relnamespace
        WHERE r.relname = table_name AND s.nspname = table_schema)
    WHERE table_schema = 'public' AND table_name = 't0'"""
A = Serve().addr
must(A, "".join(f"CREATE TABLE t{n} (a int PRIMARY KEY, b text, c numeric(5, 2), d varchar(4));" for n in range(800)))
status, answer = sql(A, QUERY)
assert status == 200 or "too_complex" in str(answer), answer
verdict(status != 200, f"the query got {status}")
