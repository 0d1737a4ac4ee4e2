# A view was bound again from a print that meant something else

**How it showed.** A role hid SQL in a correctly quoted constant of its view. When an administrator replaced the view beneath, the
role's view read a table on which it had no grant. An honest constant `a''b` became `a'b`, and `ADD CHECK` gave a table with two
quotes in its name the rows of another.

**Cause.** A view's text was `sqlparser`'s print of its query. That print leaves a quote undoubled after a backslash or another
quote, and writes `- -x` as a comment. Names in generated statements were printed likewise.

**Fix.** A view keeps the text that the client wrote, cut out by its tokens' places. Names are quoted by `names::quoted`. A view
that is bound again may read only what it read before. If a text that 0.1.0 stored gives other columns or other constants than the
view has, the replacement is refused, and the error says to replace that view first.

**Test.** `the_inside_of_a_quoted_constant_is_never_run_as_sql` and
`a_table_with_quotes_in_its_name_keeps_its_own_rows_when_it_gains_a_constraint` in `testing/program/api/intruders.rs`, and
`a_view_whose_text_was_misprinted_by_the_first_release_is_not_bound_again` in `testing/crates/sql/statements.rs`.

**Cost.** `SHOW VIEWS` and `pg_catalog` show a new view's query as it was written. dbt compares that text, so it replaces each
model once after the upgrade, and whenever a model's layout or comments change.
