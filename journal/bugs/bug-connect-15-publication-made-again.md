# A source never recovered once its publication was made again

**Who found it.** The tester of the connectors (a model).

**How it showed.** It failed for ever with "publication does not exist".

**Cause.** The stream failed at a row from in between, before the publication's identity was compared.

**Fix.** The identity is compared before the stream begins.

**Test.** `a_source_recovers_from_a_row_that_was_written_while_its_publication_was_missing` in `testing/program/cluster/postgres/changes.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
