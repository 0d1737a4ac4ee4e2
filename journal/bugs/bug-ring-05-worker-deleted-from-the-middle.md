# Nodes adopted a list from whose middle a worker had been deleted

**Found by** the tester of the fixes (a model).

**How it showed.** After one more failure, lookups hung.

**Cause.** The fix of history-05 checked only the first worker of each shard.

**Fix.** An address may not pass to another worker. Two resizes can have just that effect, so `resize` counts its `additions` in the file, and a file with another count is exempt.

**Test.** `an_address_passes_to_another_worker_only_through_a_resize` in `crates/launcher/src/tests.rs`.
