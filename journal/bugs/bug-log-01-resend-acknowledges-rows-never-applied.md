# A resend was acknowledged with rows that were never applied

**How it showed.** A batch had a row refused, the cause was removed, and a resend was told that every row had been
accepted.

**Cause.** A receipt held only the stamp. The rest of the answer was worked out from the body as it decoded at the time
of the resend.

**Fix.** A segment's header now says how many rows of each batch were accepted, and which were refused and why. The
receipt keeps that, and the tick repeats it for a resend. The list of refused rows is kept as runs, within a limit.
Beyond it only a hash is kept, and a resend whose rows no longer give that hash gets `already_applied` instead of a
guess. Since [found-07](bug-found-07-long-list-of-refusals.md), every list is kept.

**Test.** `a_resend_gets_the_first_answer_whatever_has_become_of_its_table`, in `testing/program/api/ingest.rs`, and the
tests in `crates/log/src/tests/resends.rs`.

**Cost.** A receipt takes 88 bytes of memory instead of 48, and about 30 bytes more in a snapshot. From cluster version
2 on, segments have `BatchHeader.detail`, ticks have `PassedOver::Answered`, and receipts are saved in format 3. Format
2 is still read, and its receipts answer as before.
