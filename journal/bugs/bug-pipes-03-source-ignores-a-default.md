# A PostgreSQL source ignored the default of a column that it does not fill

**Who found it.** The tester of the connectors (a model).

**How it showed.** `origin text DEFAULT 'erp'` was null in every row.

**Cause.** The source gives null to each column that is not published.

**Fix.** A source refuses to begin such a table, and `SET DEFAULT` is refused for such a column afterwards. To apply the default would change a `now()` at each update, and a delete without a key would then miss its row.

**Upgrades.** A table that had such a default under an earlier release loses it when definitions are bound again, and the log says so. `an_upgrade_drops_a_default_that_a_source_never_applies` in `testing/crates/sql/statements.rs` checks that.

**Test.** `a_default_that_a_source_would_not_apply_is_refused` in `testing/program/cluster/postgres/meaning.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
