# A new column with a better-fitting name jammed a source

**Who found it.** The tester of the connectors (a model).

**How it showed.** It failed for good with "has been altered". A folded name also stopped the view of a parent table.

**Cause.** The new column took over the target of an old one, which a snapshot would have let it do in silence. The view used the names upstream.

**Fix.** Both paths stop and name `RESNAPSHOT`. The view uses each table's own names.

**Test.** `a_column_fills_one_whose_name_differs_only_by_case` in `testing/program/cluster/postgres/meaning.rs`.
