# A crash lost the audit records of answered requests

**Found by** a reading of the manual (a model).

**How it showed.** A client had its answer while its record was still in a queue.

**Cause.** Nothing waited for the thread that writes the files.

**Fix.** Definitions, actions, refusals and logins are synced before the request or the first statement is answered. Repeats within a minute are still only counted, and the files are still not replicated.

**Test.** `no_client_is_answered_before_its_audit_record_is_on_disk` in `testing/program/api/operations.rs`.

**Cost.** One sync for each definition, and for a token's first login or refusal at an address in each minute. Records that arrive together share it.
