# A view that lost `EMIT FINAL` emptied its sinks

**Who found it.** The tester of the connectors (a model).

**How it showed.** Three expired windows left the table, which had the only copy.

**Cause.** The sink of an ordinary view makes its whole target equal to it.

**Fix.** The replacement is refused while a sink keeps that view's expiring windows.

**Test.** `a_window_that_has_not_expired_follows_its_view_through_a_purge_and_a_replacement` in `testing/program/cluster/windows/absences.rs`.
