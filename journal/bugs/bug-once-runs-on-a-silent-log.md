# A script with `once` ran its definitions again if the log was silent for 2 s

**Found by** a reading of the fix of [record-01](bug-record-01-once-after-a-run-without-rows.md) (a model).

**How it showed.** By the code, a slow sync or a failover let a repeated `DROP` through.

**Cause.** Backpressure held back the script's mark, so the script could not wait for it: it might be what ends the overload. Silence was taken for backpressure.

**Fix.** A mark has no rows, so backpressure lets it pass. The script waits for the answer.

**Test.** `a_mark_is_taken_and_its_repeat_is_noticed_while_input_is_held_back` in `crates/log/src/tests/admission.rs`.

**What remains.** If the log says that it has no room for the mark, as on a full disk, definitions still run, since a `DROP` must then work.
