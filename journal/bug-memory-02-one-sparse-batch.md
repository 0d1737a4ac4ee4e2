# One small batch for a wide table killed the server at every start

**How it showed.** A batch of 3 MB set two of 151 columns in 100,000 rows. It was acknowledged, and then took 1,000 MiB
of a budget of 768 MiB, again at each start.

**Cause.** A batch could have 256 MiB of cells whatever the budget, and the gateway, the replica and compaction each
hold them.

**Fix.** An input's cells may take a sixteenth of `--memory`, from 32 MiB to 256 MiB, and a larger input is refused
before its cells are made. What rows take beyond four times their input is also charged to a budget until they have
their stamp, so that several such batches do not add up at the gateway. Below 512 MiB, a run of the largest batches that
are allowed can still overrun the budget.

**Test.** `a_batch_whose_empty_cells_would_not_fit_the_memory_is_refused`, in `testing/program/api/ingest.rs`.

**Cost.** With less than 4 GiB, a batch for a very wide table must have fewer rows, and may get 429.
