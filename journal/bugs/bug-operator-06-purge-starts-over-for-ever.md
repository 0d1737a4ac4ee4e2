# A purge starts over for ever

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** It never returned while a small table that its view joins was truncated now and then.

**Cause.** Each truncation dropped the shadow views, and the statement built them again without limit.

**Fix.** It builds them three times at most, and then commits with those that are left. The other views pause while they are backfilled.

**Test.** `a_statement_whose_shadow_views_others_keep_dropping_commits_without_them` in `testing/program/api/shadow_views.rs`.
