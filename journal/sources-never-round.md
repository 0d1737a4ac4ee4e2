# Sources never round

**Problem.** PostgreSQL widened a `numeric(6, 2)` to `numeric(8, 4)`. The source stopped and advised `RESNAPSHOT`, after which 0.0149 was stored as 0.01, and a bill of 14,900 read 10,000.
Every source decoded its values as an `INSERT` does, and only a PostgreSQL source's keys were checked.

**Options.**

| option | what it costs |
| --- | --- |
| Compare the types, and stop at one that is narrower here | JSON has no types. It forbids `smallint` for an `int` whose values fit, and leaves no way on until a column can be widened. |
| Print each stored value, and compare the texts, as for keys | It allocates for each cell, and needs the upstream type to know which spellings are equal. |
| Check each value as it is parsed, for the seven types that can round | A few comparisons for most cells. A float of 16 or 17 digits is printed once. Nothing was timed. |

**Choice.** The last, in `crates/codec/src/decode/exact.rs`, which both decoders of sources use. The row is then malformed like any other, so no source needed a new path:
a PostgreSQL source makes reads fail, a Debezium source stops, and a plain topic's record goes to the dead-letter table, as the manual says of every record that does not fit.

**Floats.** No decimal fraction is exactly a float, so the rule is that the float prints as the given number, in the shortest way or to as many digits as were given. That admits `%.9g`, and a `real` that Python has
printed as a double. Writers that use Grisu2 may end a double with another digit than the nearest, so a bare JSON fraction of up to 17 digits always fits a `double precision`.
The first rule for `real` would have stopped Debezium sources: of 1.5 million random floats, Java 17 printed 645 with another last digit than the nearest. None was a whole unit off, so that much is allowed in JSON.
A margin of 1% was too much, since `5.3854904E25` is 0.9999996 of a unit off. And for some powers of two, a double's shortest digits are not its nearest, so a `real` that Python or JavaScript has printed is compared with those too.

**Left.** Digits below a microsecond are dropped. No column could keep them, `epoch_unit = 'nanoseconds'` is documented, and Go writes nine digits by default.
Defaults are still rounded, or else `DEFAULT now()` in a `timestamp(0)` would refuse every record.

**Upgrades.** A PostgreSQL table of an earlier release may hold rounded values, and without a key it would miss their deletes. So its source takes one snapshot if any column has such a type here and another upstream.
Rows that a Kafka source has rounded stay as they are.
