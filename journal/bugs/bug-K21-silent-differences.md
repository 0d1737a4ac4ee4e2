# The manual listed silent differences from PostgreSQL

**Found by** the review of the known issues (a model).

**How it showed.** Several queries succeeded in both, with different values.

**Cause.** See known-01 and known-02. Besides, an `oid` was a number in JSON, equal keys under two aliases were one key, and the square of a numeric with over 8,191 decimals was rounded in a variance.

**Fix.** An `oid` is a string in JSON, and the other two are refused. These remain, and none was attempted:

- There is no negative zero. A float is stored as a word that sorts as SQL does, so a second zero would need a canonical form in every key, and a new format.
- `jsonb_each(j) AS e` is two columns, which documented programs read. A record's fields have no types, so `(e).value` could not be bound otherwise.
- A `name` is not cut at 63 bytes, since identifiers are not.
- `log`, `cbrt` and the hyperbolic functions may differ in the last digit. PostgreSQL's C library does not round those correctly, so no portable function can agree with it.

**Test.** `json_has_the_values_that_postgresql_gives_it`, `one_expression_is_refused_as_two_keys_of_grouping_sets` and `a_variance_that_could_not_be_exact_is_refused` in `testing/engine/tests/writes/values.rs`.
