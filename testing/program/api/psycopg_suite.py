"""Drives an empty engine with psycopg 3. The PG* variables say where it is."""

import unittest
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg
from psycopg import errors


class Case(unittest.TestCase):
    def setUp(self):
        self.connection = self.enterContext(psycopg.connect())
        self.other = self.enterContext(psycopg.connect(autocommit=True))
        self.other.execute(
            """DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL);
               CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t; INSERT INTO t VALUES (1, 10)"""
        )

    def assertRows(self, connection, query, rows):
        self.assertEqual(connection.execute(query).fetchall(), rows)


class Values(Case):
    def test_every_type_makes_the_round_trip_in_text_and_in_binary(self):
        row = (True, -7, 2**31 - 1, 2**62, 0.5, 1e-300, Decimal("-12.340"), "é\t'", "abc", date(2030, 1, 2),
               datetime(1999, 1, 2, 3, 4, 5, 6), datetime(2030, 1, 2, tzinfo=timezone.utc), timedelta(1, 2, 3), None)
        self.other.execute(
            """CREATE TABLE kinds (a bool, b smallint, c int, d bigint, e real, f float8, g numeric(9, 3), h text,
               i varchar(3), j date, k timestamp, l timestamptz, m interval, z int)"""
        )
        for placeholder in "%t", "%b", "%s":
            self.other.execute(f"INSERT INTO kinds VALUES ({', '.join([placeholder] * len(row))})", row)
        for binary in False, True:
            self.assertEqual(self.other.execute("SELECT * FROM kinds", binary=binary).fetchall(), [row] * 3)

    def test_arrays_make_it_too(self):
        row = ([1, None, 2**40], ["é", "", "NULL", 'a"\\,'], [0.5], [date(2030, 1, 2)], [True])
        for placeholder, binary in ("%t", False), ("%b", True):
            query = f"SELECT {placeholder}, {placeholder}::text[], {placeholder}, {placeholder}, {placeholder}"
            self.assertEqual(self.other.execute(query, row, binary=binary).fetchall(), [row])
        self.assertEqual(self.other.execute("SELECT n FROM t WHERE id = ANY (%s)", [[1, 2]]).fetchall(), [(10,)])

    def test_a_prepared_statement_follows_the_data_but_not_a_change_of_type(self):
        select = lambda: self.other.execute("SELECT n FROM t WHERE id = %s", [1], prepare=True).fetchall()
        self.assertEqual(select(), [(10,)])
        self.connection.execute("INSERT INTO t VALUES (1, 11); COMMIT")
        self.assertEqual(select(), [(11,)])
        self.connection.execute("DROP TABLE t CASCADE; CREATE TABLE t (id int, n text); COMMIT")
        self.assertRaises(errors.FeatureNotSupported, select)

    def test_errors_carry_their_sqlstate_and_leave_the_connection_usable(self):
        self.assertRaises(errors.UndefinedColumn, self.other.execute, "SELECT nope FROM t WHERE id = %s", [1])
        self.assertRaises(errors.InvalidTextRepresentation, self.other.execute, "SELECT 1 + %s", ["one"])
        self.assertRaises(errors.DivisionByZero, self.other.execute, "SELECT 1 / (n - 10) FROM t")
        self.assertRows(self.other, "SELECT 1", [(1,)])

    def test_settings_belong_to_their_session(self):
        self.other.execute("SET application_name = 'mine'; SET TIME ZONE 'utc'")
        self.assertRows(self.other, "SHOW application_name", [("mine",)])
        self.assertRows(self.connection, "SHOW application_name", [("",)])
        self.assertRaises(errors.FeatureNotSupported, self.other.execute, "SET DateStyle = 'German'")


class Transactions(Case):
    def test_changes_are_seen_by_their_own_transaction_alone_until_it_commits(self):
        self.connection.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(1, 1), (2, 2), (2, 3)])
        self.assertRows(self.connection, "SELECT * FROM t ORDER BY id", [(1, 1), (2, 3)])
        self.assertRows(self.connection, "SELECT * FROM total", [(4,)])
        self.assertRows(self.other, "SELECT * FROM total", [(10,)])
        self.connection.commit()
        self.assertRows(self.other, "SELECT * FROM total", [(4,)])

    def test_a_table_is_made_filled_and_read_while_others_change_the_catalog(self):
        self.connection.execute("CREATE TABLE fresh (n int)")
        self.connection.execute("INSERT INTO fresh VALUES (%s), (%s)", [5, 5])
        self.connection.execute("CREATE MATERIALIZED VIEW fresh_count AS SELECT count(*) FROM fresh")
        self.other.execute("CREATE TABLE rival (n int)")
        self.assertRows(self.connection, "SELECT * FROM fresh_count", [(2,)])
        self.assertRaises(errors.UndefinedTable, self.other.execute, "SELECT * FROM fresh")
        self.connection.commit()
        self.assertRows(self.other, "SELECT * FROM fresh", [(5,), (5,)])
        self.assertRows(self.other, "SELECT * FROM rival", [])

    def test_a_rollback_undoes_rows_definitions_and_settings(self):
        self.connection.execute("INSERT INTO t VALUES (2, 2); DROP MATERIALIZED VIEW total; SET application_name = x")
        self.connection.rollback()
        self.assertRows(self.connection, "SELECT * FROM total", [(10,)])
        self.assertRows(self.connection, "SHOW application_name", [("",)])

    def test_after_an_error_nothing_commits(self):
        self.connection.execute("INSERT INTO t VALUES (2, 2)")
        self.assertRaises(errors.NotNullViolation, self.connection.execute, "INSERT INTO t VALUES (3, NULL)")
        self.assertRaises(errors.InFailedSqlTransaction, self.connection.execute, "SELECT 1")
        self.assertEqual(self.connection.execute("COMMIT").statusmessage, "ROLLBACK")
        self.assertRows(self.other, "SELECT * FROM total", [(10,)])

    def test_executemany_is_all_or_nothing_even_in_autocommit(self):
        insert = lambda rows: self.other.cursor().executemany("INSERT INTO t VALUES (%s, %s)", rows)
        self.assertRaises(errors.NotNullViolation, insert, [(2, 2), (3, None)])
        self.assertRows(self.other, "SELECT * FROM total", [(10,)])
        insert([(id, 1) for id in range(2, 1002)])
        self.assertRows(self.other, "SELECT * FROM total", [(1010,)])

    def test_what_cannot_be_honoured_is_refused(self):
        for statement in (
            "SET DateStyle = 'SQL'",
            "CREATE VIEW stale AS SELECT * FROM pg_class",
            "DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT 1",
            "SELECT CASE WHEN n > 10 THEN set_config('a.b', 'c', false) END FROM t",
            "SELECT set_config('a.b', n::text, false) FROM t",
        ):
            self.assertRaises(errors.FeatureNotSupported, self.other.execute, statement)
        self.connection.execute("INSERT INTO t VALUES (2, 2)")
        self.assertRaises(errors.FeatureNotSupported, self.connection.execute, "SUBSCRIBE total")

    def test_a_nested_transaction_fails_alone(self):
        self.connection.execute("INSERT INTO t VALUES (2, 2); UPDATE t SET n = n + 1")
        with self.assertRaises(errors.NotNullViolation), self.connection.transaction():
            self.connection.execute("DELETE FROM t; DROP MATERIALIZED VIEW total; INSERT INTO t VALUES (3, NULL)")
        with self.connection.transaction():
            self.connection.execute("INSERT INTO t VALUES (4, 100)")
        self.connection.commit()
        self.assertRows(self.other, "SELECT * FROM total", [(114,)])

    def test_what_came_before_a_savepoint_is_checked_at_the_commit(self):
        self.connection.execute("SAVEPOINT a; UPDATE t SET n = n + 1 RETURNING n; SAVEPOINT b")
        self.other.execute("UPDATE t SET n = 20")
        self.connection.execute("ROLLBACK TO b")
        self.assertRaises(errors.SerializationFailure, self.connection.commit)
        self.assertRows(self.other, "SELECT * FROM total", [(20,)])

    def test_a_nested_rollback_does_not_lose_the_outer_rows(self):
        for key, level in enumerate(psycopg.IsolationLevel, 2):
            self.connection.isolation_level = level
            with self.connection.transaction():
                self.connection.execute("INSERT INTO t VALUES (%s, 1)", [key])
                with self.connection.transaction():
                    self.connection.execute("DELETE FROM t")
                    raise psycopg.Rollback
        self.assertRows(self.other, "SELECT * FROM total", [(14,)])

    def test_a_conflict_is_not_left_to_a_rollback_whose_errors_are_ignored(self):
        with self.assertRaises(errors.SerializationFailure), self.connection.transaction():
            self.connection.execute("UPDATE t SET n = n + 1 RETURNING n")
            with self.connection.transaction():
                self.other.execute("TRUNCATE t")
                raise psycopg.Rollback

    def test_a_failed_block_with_a_savepoint_commits_nothing(self):
        self.connection.execute("INSERT INTO t VALUES (2, 2); SAVEPOINT a")
        self.assertRaises(errors.DivisionByZero, self.connection.execute, "SELECT 1 / 0")
        self.assertEqual(self.connection.execute("COMMIT").statusmessage, "ROLLBACK")
        self.assertRows(self.connection, "SELECT * FROM total", [(10,)])


class Snapshots(Case):
    def setUp(self):
        super().setUp()
        self.connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        self.assertRows(self.connection, "SELECT n FROM t", [(10,)])

    def test_views_are_read_as_of_the_first_read(self):
        self.assertRows(self.connection, "SELECT n FROM t", [(10,)])
        self.other.execute("INSERT INTO t VALUES (2, 5)")
        self.assertRows(self.connection, "SELECT * FROM total", [(10,)])
        self.assertRows(self.connection, "SELECT a.sum + b.sum FROM total a, total b WHERE a.sum < 12", [(20,)])
        self.connection.commit()
        self.assertRows(self.connection, "SELECT * FROM total", [(15,)])

    def test_a_table_that_has_changed_is_not_read(self):
        self.other.execute("INSERT INTO t VALUES (2, 5)")
        self.assertRaises(errors.SerializationFailure, self.connection.execute, "SELECT n FROM t")

    def test_no_update_is_lost(self):
        self.other.execute("UPDATE t SET n = n + 5")
        self.assertRows(self.connection, "SELECT * FROM total", [(10,)])
        self.connection.execute("UPDATE t SET n = 10 + 1")
        self.assertRaises(errors.SerializationFailure, self.connection.commit)
        self.assertRows(self.other, "SELECT * FROM total", [(15,)])


class Bulk(Case):
    def test_copy_in_binary_makes_the_round_trip_and_a_bad_row_fails_it(self):
        rows = [(id, -id) for id in range(2, 30_000)]
        with self.other.cursor().copy("COPY t FROM STDIN BINARY") as copy:
            copy.set_types(["int4", "int4"])
            for row in rows:
                copy.write_row(row)
        with self.other.cursor().copy("COPY (SELECT * FROM t WHERE id > 1 ORDER BY 1) TO STDOUT BINARY") as copy:
            copy.set_types(["int4", "int4"])
            self.assertEqual(list(copy.rows()), rows)
        header = b"PGCOPY\n\xff\r\n" + bytes(9)
        with self.other.cursor().copy("COPY (SELECT * FROM t WHERE false) TO STDOUT BINARY") as copy:
            self.assertEqual([bytes(piece) for piece in copy], [header + b"\xff\xff"])
        for data in b"1\t2\n", header + b"\0\3", header + b"\0\2\0\0\0\4\0", header + b"\0\2\xff\xff\xff\xf0", header + b"\xff\xff\0":
            with self.assertRaises(errors.BadCopyFileFormat), self.other.cursor().copy("COPY t FROM STDIN BINARY") as copy:
                copy.write(data)

    def test_a_named_cursor_gives_rows_in_pieces(self):
        for binary in False, True:
            with self.connection.cursor("numbers", binary=binary) as cursor:
                cursor.execute("SELECT g, (g, 'a \"b\"', NULL) FROM generate_series(1, %s::int) g", [250])
                self.assertEqual(cursor.fetchone(), (1, ("1", 'a "b"', None)))
                self.assertEqual([row[0] for row in cursor], list(range(2, 251)))


class Subscriptions(Case):
    def changes(self, rows, count):
        """The diff and the values of the next few rows that are not about `complete`."""
        changes = ((diff, *values) for _, complete, _, diff, _, *values in rows if not complete)
        return sorted(next(changes) for _ in range(count))

    def assertCancels(self, rows):
        self.connection.cancel()
        self.assertRaises(errors.QueryCanceled, list, rows)
        self.connection.rollback()
        self.assertRows(self.connection, "SELECT 1", [(1,)])

    def test_rows_stream_in_text_and_in_binary_until_cancelled(self):
        for binary, old in (False, 10), (True, 11):
            rows = self.connection.cursor().stream("SUBSCRIBE total", binary=binary)
            self.assertEqual(self.changes(rows, 1), [(1, old)])
            self.other.execute("INSERT INTO t VALUES (1, %s)", [old + 1])
            self.assertEqual(self.changes(rows, 2), [(-1, old), (1, old + 1)])
            self.assertCancels(rows)

    def test_several_views_come_as_json_and_a_drop_ends_them(self):
        self.other.execute("CREATE MATERIALIZED VIEW whole AS SELECT * FROM t")
        rows = self.connection.cursor().stream("SUBSCRIBE total, whole")
        self.assertEqual(self.changes(rows, 2), [(1, "total", "[10]"), (1, "whole", "[1,10]")])
        self.other.execute("DROP MATERIALIZED VIEW whole")
        self.assertRaises(errors.UndefinedTable, list, rows)
        self.connection.rollback()

    def test_copy_is_flushed_as_it_goes(self):
        with self.assertRaises(errors.QueryCanceled):
            with self.connection.cursor().copy("COPY (SUBSCRIBE total) TO STDOUT") as copy:
                copy.set_types(["int8", "bool", "int8", "int8", "text", "int8"])
                self.assertEqual(self.changes(copy.rows(), 1), [(1, 10)])
                self.connection.cancel()
                list(copy)
        self.connection.rollback()

    def test_a_statement_timeout_ends_one(self):
        self.other.execute("SET statement_timeout = '100ms'")
        self.assertRaises(errors.QueryCanceled, self.other.execute, "SUBSCRIBE total")


unittest.main()
