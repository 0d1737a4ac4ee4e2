# The manual listed silent differences from PostgreSQL

**Found by** the review of the known issues (a model).

**How it showed.** Several queries succeeded in both, with different values.

**Cause.** See known-01 and known-02. Besides, an `oid` was a number in JSON, equal keys under two aliases were one key, and the square of a numeric with over 8,191 decimals was rounded in a variance.

**Fix.** An `oid` is a string in JSON, and the other two are refused.

- `jsonb_each(j) AS e` was two columns, which also shifted `ORDER BY 2` and lists of aliases. It is one record, and the binder remembers its fields for `(e).key`.
- A cast cuts a `name` at 63 bytes. Identifiers stay whole, since SQL leaves their length open and stored ones are longer.
- A computed `char(n)` loses its length in `CREATE TABLE AS`.
- A column keeps its length or scale there through `nullif`, a subquery or a subscript.
- `to_number` skips a character for each space and finds signs, and `to_date` reads centuries, where PostgreSQL does.
- `10:00 PM-2` and `1:00 1.5 days` are refused. PostgreSQL takes `PM-2` for a zone and drops the half day, which nobody means.

Two differences remain, and SQL leaves both open.

- There is no negative zero. Stored tables have floats in their keys, and rows are routed and matched by those words, so a key's zero must stay unsigned whatever else changes. Refusing it would fail a view at `-x` or `round(x)` of an ordinary row.
  A prototype kept the sign, and treated floats as a type with several forms, as `numeric` is. That mended `atan2` and the text, and grouping and joins stayed right.
  But of 18 comparisons with PostgreSQL, three that agree today went wrong (`x < 0`, `x >= 0` and `DISTINCT` of arrays), and four more were refused, since a float could no longer be a primary key. It was dropped.
- `log`, `cbrt` and the hyperbolic functions may differ in the last digit. PostgreSQL's C library does not round those correctly, so no portable function can agree with it.

**Test.** `json_has_the_values_that_postgresql_gives_it`, `one_expression_is_refused_as_two_keys_of_grouping_sets` and `a_variance_that_could_not_be_exact_is_refused` in `testing/engine/tests/writes/values.rs`, and the four there from `a_pair_from_a_set_returning_function_is_one_column` on.

**Signed zero, a second look.** No second prototype was built. Reading the code gave the cause of the first one's wrong values, and what a whole fix needs.

A float is stored as a word whose order is the SQL order, and `float_to_word` turns `-0` into `0`. With the sign kept, `-0` is the word just below `0`. For `numeric`, only equality needs a canonical form, since `<` ignores
the tail of the encoding. A float has no such tail, so every comparison of words goes wrong at zero, which is why `x < 0` and `x >= 0` did. Arrays and records hold the words, and `Canonical` does not reach those of an array.

A fix needs all of these at once:

- `<`, `<=`, `>` and `>=` of floats compare canonical words, and so do the bounds of lookups, band joins, `RANGE` frames and the statistics by which files are skipped. `stored_forms` has that for two types whose forms are bytes, and none for words.
- `Canonical` reaches into arrays and records.
- A key's column is routed and matched by its canonical word, but stores the signed one. Today a key is its stored words, in the log, the key tables and Kafka's partitions, which is why `numeric` without a scale cannot be a key. Dropping the sign in keys alone would leave the difference there.
- `sum` of only negative zeros gives one, and `min`, `max` and a group's key pick one form that retractions can keep.
- A definition from before the change keeps unsigned zeros, since `round(x)::text` of a small negative number would turn from `0` into `-0` in stored keys and sinks.

A cheaper way, to keep the sign only within one expression, would make `(-x)::text` depend on whether the planner computes `-x` in an earlier operator. That is worse than a zero that never has a sign.

**A third look, after [infinite times](../infinity-and-nan.md) were added.** No prototype was built, and zero stays unsigned. An infinity is one more value with a word of its own, so keys, indexes and comparisons needed no change.
A negative zero is a second word for a value that must compare equal to the first, so that design does not carry over. Of the five needs above, the third decides:
the log, the key tables, the key groups, Parquet's statistics and Kafka's partitions all take a key to be its stored words, and released tables have floats in their keys.
A signed key needs each of those to compare by another word than it stores. Keeping the sign in all other columns would still need the other four, and would leave `x::text` depending on whether `x` is in a key.
So a fix is possible, but it is a change to how every store compares keys, for a difference that shows only in text and in `atan2`.
