# A stream that had become small lost its rows at a restart

**How it showed.** A stream with coded slabs was restored when it was no longer large enough to be cut: its traffic had ebbed, or it had been given more memory. A scan then returned other rows than were saved. It was found by reading, and no release had it.

**Cause.** `Trace::restore` chose between slabs and the spine by size alone. The spine merges whatever it holds as rows of the arrangement, but a coded run has blank keys and ids for ranks, and a run of keys has other columns.

**Fix.** An image with any coded run is restored as slabs. `Trace::append` refuses any run but a plain one.

**Tests.** `coded_slabs_are_restored_whole_in_a_stream_that_has_become_too_small_to_cut`, in `crates/state/src/arrangement/tests/slabs.rs`, and `views_of_a_stream_that_ebbs_and_is_altered_equal_their_queries`, in `testing/engine/tests/large.rs`.
