# A hole could be punched in a checkpoint that was still kept

**How it showed.** This was suspected from reading the code. If two runs of one checkpoint began with the same page and then differed, as a
run that a backfill has pinned and its merged successor may, the checkpoint could not be read once a later one had been saved.

**Cause.** The ledger held the leases on saved ranges of pages in a map by their first page, so the second range replaced the first. With
its lease gone, that range was punched out of its file.

**Fix.** The ledger keeps a list of all of a checkpoint's leases, apart from the map that finds ranges to reuse.

**Test.** `two_runs_that_begin_with_the_same_page_both_stay_in_the_older_checkpoint` in `crates/cluster/src/checkpoint/tests.rs`.

**Cost.** None.

**Review.** Under 256 MiB, a self-join of over 150,000 rows took upserts while further joins were backfilled and dropped. Four times the server was killed and its newest checkpoint deleted, which left the older one. Both views then matched a model within three seconds of each start. It was not confirmed that two runs began with the same page.
