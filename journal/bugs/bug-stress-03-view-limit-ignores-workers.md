# The limit on views ignored the number of workers

**Who found it.** The tester of stress (a model).

**How it showed.** With 12 workers, 1,000 views and no rows took 903 MiB of 512.

**Cause.** The limit was a number of views, measured on two workers.

**Fix.** A change is weighed by the nodes of its plans and by each process's threads (`crates/gateway/src/definition_memory.rs`). Workers also share one copy of each node. The case is refused after 400 views, at 351 MiB.
A folder that is opened with more workers or less memory than its views were admitted under can still overrun.

**Test.** `views_count_once_for_each_worker_thread_unless_they_share_their_operators`.
