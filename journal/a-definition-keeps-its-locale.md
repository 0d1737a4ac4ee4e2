# A definition keeps its locale

**Problem.** Every session was in UTC. `PGTZ=Europe/Berlin psql` could not connect. JDBC sends its zone unasked, so a list of guards refused each expression that would depend on it. The list
missed `COPY`, which stored 09:00 in Tokyo nine hours off, and it could not cover views at all.

## Where the zone lives

| option | why not |
| --- | --- |
| Evaluate in each reader's zone, as PostgreSQL does. | A materialized view has one content, and a row must retract the value that it produced. |
| Pass a zone to the evaluator with each plan. | Two views in different zones would share a node that means two things, and every rewrite would have to know. |
| **Have the binder name the zone in each expression.** | This was chosen. Plans stay pure, and a session in UTC builds what it built before. |

A `Locale` holds the zone, the date order and the default collation. A view records it in its `NameResolution`, and a rule in its `RuleNames`, since those are what a text is bound again with. Its empty value is what
release 0.4.0 meant, so old definitions need no migration. The binder makes all literals, casts and calls through three methods of `LocalTime`. Most become `AT TIME ZONE` around the call that UTC has. Only printing and parsing needed new functions.

A plain view could have followed its reader. It does not, because a materialized view over it would then depend on two sessions, and because `CREATE VIEW` and `CREATE MATERIALIZED VIEW` of one text would differ.

## Days and `now()`

`now() - interval '1 day'` becomes two conversions around a subtraction. The planner could not invert a conversion, so the commonest filter of all would have computed every row again at every tick, for any Java program outside UTC.

A conversion is not monotonic: in the repeated hour, `local(now()) >= x` turns three times. Three options were weighed, without measurements.

- Take a day as 24 hours in filters. That is wrong for an hour's rows, twice a year.
- Give every row all its turning points. Two conversions have nine, for each of `>=` and `>`, so no row would have a plain bound.
- **Give a row its one usual point, and put it [in doubt](rows-in-doubt-of-the-clock.md) if its three crossings differ.** This was chosen, since the mechanism existed. With months, or with more than two conversions, the points are too many, and the rows in doubt take a clock.

An interval from a column may have no days in one row and some in the next. A count of zero must not pass through the local time, which would move the first 02:30 of a night to the second. Rather than add a function that the planner would
also have to invert, such a row takes that step in the zone `UTC`, chosen by a `CASE`. The first attempt then inverted the step of months for every row, and `at > now() - span` was refused as too complex. Now that step is
solved as if it were zero, and the rows whose interval has months are in doubt.

The search for crossings at first ran for every comparison with `now()`. That took seed 64 of the oracle, a large query in UTC, past its budget of work. It now runs only where a zone is named.

## What is refused

A `RANGE` frame of days could move backwards when the clocks change, which the operator does not allow. `TUMBLE` by `'1 day'` would close at the midnight of UTC in a view that shows another zone. Both are refused, and name the way around.

## What a second reader found

- `load --time-zone +09:00` read the offset as `SET` does, westwards, and stored Tokyo's 09:00 eighteen hours late. Reading it eastwards would have given one text two meanings, so it is refused, as `UTC+1` is within a file.
- dbt left a model in its former zone, since it compared only texts and columns. It now compares the zone and the date order. It does not compare the default collation, or its first run would change every model of 0.4.0.
- In Shanghai, the `CST` that `to_char` had written was read back as Chicago's. As in PostgreSQL 18, the session's own zone now comes first. `AT TIME ZONE 'CST'` is unchanged, since its name may come from a column and it has no session.
- `270103` followed the date order, as it does in a file. PostgreSQL always reads a run of digits with the year first.

## Tests

The expression oracle runs in Berlin, Kolkata, Lord Howe and São Paulo. `testing/engine/tests/writes/time_zones.rs` compares whole queries with PostgreSQL, and steps a scripted clock through both changes of Berlin and of Havana, which changes at midnight.
