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
