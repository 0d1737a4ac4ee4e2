# The delete of an expired row let a table answer without a refused one

**Who found it.** The tester of the connectors (a model).

**How it showed.** Reads stopped failing, and a total was short.

**Cause.** Any changed row that the table lacked was taken for a refused one.

**Fix.** The offsets list the hashes of up to 200 refused keys. Beyond that, a table whose rows expire takes a snapshot, as a purged one did. To do so always would take one for each upstream clean-up.

**Test.** `a_row_that_has_expired_is_not_taken_for_a_refused_one` in `testing/program/cluster/postgres/refused.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
