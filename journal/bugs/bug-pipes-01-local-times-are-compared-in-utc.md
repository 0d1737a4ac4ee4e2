# A Java program outside UTC compared its local times in UTC

**Found by** the tester of the clients and connectors (a model).

**How it showed.** `DELETE ... WHERE at < ?` with a `LocalDateTime` removed a row that PostgreSQL keeps. With a `LocalDate` it was refused, as it should be.

**Cause.** The check looked for a cast to the overload's parameters, and comparisons have overloads for a `timestamp` beside a `timestamptz`. For the same reason a `timestamp` beside a `date` was refused, although no zone matters there.

**Fix.** A comparison is judged by its arguments. Of 28 forms that were tried, 14 had this cause. Two others also passed, and are now refused: the minute of a time, and a `RANGE` frame of days.

The reproduction's third query, `at::text LIKE '2027-01-03%'`, still answers in UTC, and is left with [K26](bug-K26-purge-changes-final-windows.md). A printed time states its offset, and to refuse it would break every program that only shows one.

**Test.** `a_driver_in_another_zone_gets_no_value_that_depends_on_it_until_it_accepts_utc` in `testing/engine/tests/writes/protocol.rs`. Without the fix, 17 of its cases fail.

**Since 0.5.0.** The guards and that test are gone, since [sessions have a zone](../a-definition-keeps-its-locale.md). `each_construct_of_a_query_follows_the_zone` in `testing/engine/tests/writes/time_zones.rs` compares the same forms with PostgreSQL.
