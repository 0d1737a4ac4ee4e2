# The catalog's types were cast as the types that store them

**How it showed.** `'3'::"char"::int` gave 3, where PostgreSQL gives the code 51. `(indkey::int2[])[0]` was null.

**Cause.** A `"char"` was cast as a text. An `int2vector` counts from 0 and keeps doing so in PostgreSQL after a cast, but every array here counts from 1.

**Fix.** A `"char"` becomes an `integer` by its code, and the casts that PostgreSQL lacks are refused. Subscripts, slices, bounds and searches look through
a cast of an `int2vector`, and `array_position` no longer makes one.

**Tests.** `a_single_byte_is_cast_by_its_code` and `a_vector_of_the_catalog_counts_from_zero_after_a_cast` in `testing/engine/tests/writes/queries.rs`.

**Later.** A cast `int2vector` still counted from 1 once it was a constant or a column of a subquery, and `trim_array` was off by one. Arrays with bounds would mend that, and refusing
the cast would stop tools that only test it with `= ANY`. So the cast is bound but fails when it is computed, and the functions that can do without it take it away.
`an_array_that_would_count_from_zero_is_refused` tests this.
