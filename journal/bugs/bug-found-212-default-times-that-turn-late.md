# Kafka sources, `INSERT` and `COPY` had rows refused as late for their own default times

**How it showed.** A table had a lateness of a second, and the sequencers were paused for 4 s. A source set aside three of nine records that had no time, and `INSERT` and `COPY`
failed with `too_late`. So did a batch whose default was `now() - interval '10 ms'`. These are siblings of [found-155](bug-found-155-default-time-with-a-short-lateness.md).

**Cause.** Only a batch was decoded again, and only if a refused row had exactly the time that `now()` had given.

**Fix.** The log now asks whether a row was in time when the defaults were computed, and has turned late since. It does so for sources too, which then decode their records
again. A transaction whose results the client has not seen runs again with a later `now()`, and a `COPY` that is a transaction by itself is decoded again.
A transaction that has shown a result keeps its `now()`, as it promises to, and so fails as a whole if that has become too late.

**Test.** `a_batch_is_decoded_again_if_its_default_time_has_become_late_in_a_short_outage` in `crates/log/src/tests/admission.rs`,
`an_insert_is_not_refused_for_a_default_time_that_turns_late_on_its_way_to_the_log` in `testing/program/api/ingest.rs`, and
`a_copy_is_not_refused_for_a_default_time_that_turns_late_while_it_is_sent` in `testing/engine/tests/writes/transaction_time.rs`.

**Cost.** Rows with times of their own that cross the cutoff just then are tried again in vain: up to ten times in a batch or a source whose table has a default event time,
and up to four times in SQL.
