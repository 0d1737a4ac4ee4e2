# Views answered without the records that a source had set aside

**Found by** the review of the known issues (a model).

**How it showed.** A record of JSON did not fit its table, and readers of the views saw no sign of it.

**Cause.** Only `SHOW SOURCES` and an alert counted such records.

**Fix.** Readers get the notice and the `stale` of K14 while the dead-letter table has rows. That table is counted only every few seconds, so the offsets note each refusal at its own stamp. A record that is only late shows with the next count.

**Test.** `a_source_recalls_what_it_did_not_see_and_its_readers_are_told_what_they_lack` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
