# A grant outlives a shadow view

**Who found it.** The tester of limits and access (a model).

**How it showed.** `GRANT ... ON ALL MATERIALIZED VIEWS` during a purge left a grant that could not be revoked.

**Cause.** It included shadow views, and one way of dropping them forgot grants, comments and indexes.

**Fix.** It leaves them out, and every way of dropping them is now the same function.

**Test.** `a_statement_whose_shadow_views_others_keep_dropping_commits_without_them` in `testing/program/api/shadow_views.rs`.
