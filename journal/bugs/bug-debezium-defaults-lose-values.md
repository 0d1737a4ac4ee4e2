# Debezium's default settings lose values, and a declared type held only for a column of that type

**How it showed.** With the setup of our own guide, a null became its column's default, `'1 month'` became 730.5 hours, a `TRUNCATE` went
unnoticed, and without schemas a `timestamp(3)` landed in 1970. In a `text` column, the decimal 12.50 was stored as `1250e-2`.

**What we recorded.** We ran Debezium 3.7 on a table of 27 columns, with its defaults and with each supposed cure.

| setting | what it loses | does an event show it? |
| --- | --- | --- |
| `replace.null.with.default` | Nulls of columns with defaults. | Outside a snapshot, yes: `source.snapshot` is then `"false"`, which is its own default, and otherwise null. |
| `interval.handling.mode` | Months and days. | Yes, as `MicroDuration`. |
| `schemas.enable=false` | Each column's unit of time. | Yes. |
| `decimal.handling.mode` | `NaN` and the infinities, which become null, and trailing zeros. | No. |
| `skipped.operations` | Truncations. | No, since there is no event. |
| `time.precision.mode=isostring` | `24:00`, which becomes midnight. | No. |

**Wrong guesses.** We expected that no event shows the replacement of nulls, and that `isostring` is the cure for the units. The first is true only
of snapshots. The second loses a value itself, so the shipped configuration keeps the schemas.

**Fix.** `packaging/debezium/postgres.properties` is shipped, shown in the guide and run by the tests. A value that an event shows to be in
doubt is refused with its cure (`NotationAmbiguity`). A declared value is printed in its own type and parsed in the column's.

**Snapshots and Avro.** At first a snapshot's defaults were stored, since refusing them also stops a converter that is set up rightly by other means. But that stored wrong values
in silence. They are now refused unless the shipped configuration's header or `nulls = 'kept'` vouches for them, and the option needs no new snapshot. An Avro row is judged by its schema alone.

**What no record shows.** A skipped truncation leaves no event, no gap that other tables' changes would not leave too, and no member that depends on `skipped.operations`.
An event without a schema names no defaults. To refuse every event that lacks the header would cover both, and would stop every topic whose table has neither.

**Options that we dropped.**

- To accept a `MicroDuration` of under a day: `'1 month -30 days'` is 10.5 hours.
- To take a number as microseconds if it is too large for milliseconds: that is wrong for years after 9999, and refuses the years 1962 to 1978 anyway.

**Test.** `testing/program/cluster/kafka/debezium.rs`, and `a_declared_value_keeps_its_meaning_in_a_column_of_another_type` in
`crates/connectors/src/kafka/source/tests.rs`.
