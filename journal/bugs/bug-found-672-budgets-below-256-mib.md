# A budget of less than 256 MiB is accepted and overrun

**How it showed.** The manual had come to say that such a budget can be overrun, but promise 7 names no least budget, and no known issue listed it.
Under batches of 2 MB from 24 clients, a release build peaked at 237 MiB with `--memory 64MiB`, at 246 to 256 MiB with 128 MiB, and at 274 MiB with 192 MiB.

**Cause.** An idle server has 59 MiB resident, and the rooms for requests and for input have least sizes that are meant for 256 MiB. A smaller budget is not refused.

**The fix in 0.4.0.** (K48) A smaller budget sizes only the caches of state, as the fault tests need. The process says so when it starts, and the contract counts it as 256 MiB. It is not kept below that.

**This is still open,** since a weaker promise is no fix. The reproduction peaks at 257 MiB under 128, and is back as `testing/known_issues/found/found-672-budgets-below-256-mib.py`.
Such a budget cannot be kept: an idle process takes about 60 MiB, and a batch of the promised 20 MiB takes nine times its size. Refusing it would keep servers from starting that start today.
