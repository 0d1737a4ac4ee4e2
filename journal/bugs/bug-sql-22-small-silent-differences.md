# Seventeen small statements had another answer than PostgreSQL's

**How it showed.** `= ANY` of a `real` or a `char`, a cast constant in a `UNION`, regular expressions over accented letters, five corners of
the grammar, two scales, `CREATE TABLE AS`, a subquery in `RETURNING` and a constraint under `ON CONFLICT` each differed in silence.

**Cause.** Each had its own. `ANY` was typed as `IN`, the regular expressions used Unicode's classes, the parser has other precedences than
PostgreSQL, `RETURNING` reused a subquery that `SET` had computed for some rows, and only the rows that were written were checked.

**Fix.** Fourteen now give PostgreSQL's answer. That includes its habit of losing a digit in `to_number` with both `FM` and a comma. The
other three are refused with a clear error: a unit in the plural after an interval's quotes, which PostgreSQL takes for an alias, a sign
between two powers, and a name with Unicode escapes.

**Test.** `testing/engine/stories/as_in_postgres.story`.

**Cost.** Views that use `\w`, `\d`, `\s`, a word's boundary or `~*` on text that is not ASCII may change their rows. `ON CONFLICT` probes
the table once more if the table has constraints.
