# A restored source dropped the original's replication slot

**Who found it.** It was a known issue.

**How it showed.** `DROP SOURCE` or `RESNAPSHOT` in a trial restore cost the running cluster its slot.

**Cause.** The backup has the name of the slot.

**Fix.** A restore takes the name out of the catalog. The source fails until `RESNAPSHOT`, which chooses another. Nothing tells a trial from a disaster, so the cost is that an operator must drop the old slot after a disaster. The source's error and the log say so.

**Test.** `a_restored_source_leaves_the_slot_of_the_original_alone` in `testing/program/cluster/postgres/changes.rs`.
