# An upgrade repeats a `PURGE`, and erases rows that it had kept

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** Release 0.2.0 kept a row whose text it could not cast. The next release could cast it, and removed it from every answer, and from the log too if no snapshot had passed the purge.

**Cause.** The log holds a purge's condition and not its rows. The compactor and the rebuild after an upgrade evaluated it with the new functions.

**Fix.** A purge records its release. One of an earlier release is *repeatable* only if it uses comparisons, arithmetic and a few plain functions of text. A rebuild starts from a snapshot after every other purge, and so may have less than its minute of history. If there is no such snapshot, the sequencer exits before it writes anything, and says to let the earlier release finish. The backup that the manual asks for before an upgrade does that.

**Test.** `an_earlier_releases_purge_is_not_repeated_with_functions_that_may_have_changed` in `crates/log/src/tests/purges.rs`.

**Why it must refuse.** Nothing stored says which rows the earlier release removed, so only its functions could tell. Keeping every former function for that was the other option.
