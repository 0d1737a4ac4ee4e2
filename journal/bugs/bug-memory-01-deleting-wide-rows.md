# A small batch of deletes killed the server at every start

**How it showed.** A batch of 109 kB deleted 20,000 rows of 40 kB by key, and took a process with `--memory 512MiB` to 1,100 MiB, again at
each replay.

**Cause.** A table looked up the old rows of all the keys of a tick at once.

**Fix.** It halves the keys until their rows weigh at most one run, and reads, applies and emits one such piece at a time. The pieces of
output of a node that a join reads are no longer put together, since they need not be in order.

**Test.** `deleting_wide_rows_by_key_reads_them_in_pieces` in `testing/engine/tests/step_memory.rs`.

**Cost.** A tick that replaces more than 32,768 rows of one worker makes several runs.
