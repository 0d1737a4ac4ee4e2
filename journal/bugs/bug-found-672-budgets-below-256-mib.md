# A budget of less than 256 MiB was accepted and overrun

**How it showed.** The manual had come to say that such a budget can be overrun, but promise 7 names no least budget, and no known issue listed it.
Under batches of 2 MB from 24 clients, a release build peaked at 237 MiB with `--memory 64MiB`, at 246 to 256 MiB with 128 MiB, and at 274 MiB with 192 MiB.

**Cause.** An idle server has 59 MiB resident, and the rooms for requests and for input have least sizes that are meant for 256 MiB. A smaller budget is not refused.

**The fix in 0.4.0.** (K48) A smaller budget sizes only the caches of state, as the fault tests need. The process says so when it starts, and the contract counts it as 256 MiB. It is not kept below that.

**That was no fix,** since it only weakened the promise. The reproduction still peaked at 257 MiB under 128. Such a budget cannot be kept: an idle process takes about 60 MiB, and a batch of the promised 20 MiB takes nine times its size.

**The fix in 0.5.0.** `--memory` is refused below 256 MiB, and so is a node whose configuration has such a `memory`. The defaults are raised to that floor, so no server that was started without a budget fails to start.
A cluster whose stored default was smaller needs its file edited, which the changelog says. Tests of spilling need small caches, so their rigs set `DELTAFLOW_ALLOW_SMALL_MEMORY`, and run exactly as before.
A separate flag for the size of the caches would have had to pass through the configuration and each pool, for the same effect.

**Test.** `a_memory_budget_that_cannot_be_kept_is_refused`.
