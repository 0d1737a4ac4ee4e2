# A gateway kept a sample of every table that it had ever written to

**How it showed.** Creating, filling and dropping a table a thousand times took 463 MiB under a budget of 256 MiB.

**Cause.** Only `GET /v1/input` freed the samples of dropped tables.

**Fix.** The first batch for a table frees them too.

**Test.** `the_samples_of_dropped_tables_do_not_pile_up`, in `crates/gateway/src/intake.rs`.

**Cost.** None.
