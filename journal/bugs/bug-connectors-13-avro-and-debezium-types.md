# Some types of Avro and Debezium were refused or garbled

**How it showed.** Avro's `bytes` and Debezium's `time` were always refused, and the elements of `jsonb[]` and `bytea[]`
were stored as their encodings.

**Cause.** There was no notation for a time of day, none was applied to elements, and Avro's hexadecimal was read as
Base64.

**Fix.** There is a notation for a time of day, an array's elements are read in the notation that is declared for them,
and hexadecimal is told from Base64.

**Test.** `a_schema_says_how_to_read_times_of_day_and_the_elements_of_arrays` in
`crates/connectors/src/kafka/source/tests.rs`.

**Cost.** None.

**Review.** Debezium sent 22 types, of which 14 were arrays, in a snapshot and as changes, with such values as `24:00`, null
elements, empty bytes and dates before 1582. All arrived as PostgreSQL had them, with three exceptions. An `infinity` was
refused. An interval of a day and two hours arrived as 26 hours, which is what Debezium sends. A column of `interval[]`
stayed null, since Debezium leaves it out of its events. Thirteen Avro records with `bytes`, `fixed`, logical types and
arrays of those arrived rightly.
