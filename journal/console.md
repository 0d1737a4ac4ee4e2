# How the console is built, and where its figures come from

**Problem.** The binary must serve a console that loads nothing from elsewhere and uses good libraries, while `cargo build`
stays the whole build. And two of its questions, "which view is costing us?" and "which key is hot?", had no answer in the API.

| getting it into the binary | why, or why not |
| --- | --- |
| commit the bundle | half a megabyte of other people's minified code in every change to a page |
| a step before `cargo build` | whoever skips it gets a binary with no console, and no word of that |
| a build script that runs npm in cargo's own folder (chosen) | a few seconds once; with no npm it warns, and the engine still builds |

| finding a hot key | why, or why not |
| --- | --- |
| a `GROUP BY` over the table | reads every row held, to answer a question about the last few seconds |
| counters in each exchange | a cost on every row, and it misses keys that are summed before they are sent |
| the gateway keeps 16 rows in every 40 ms, for each table (chosen) | nothing per row; it can't see a key that only a join or an expression makes |

Costs are divided in the browser, from `/v1/plans` (fetched once for each version of the catalog) and `/v1/status`. The gateway sums
over workers first, so that a thousand nodes don't send a browser a thousand copies of the operators.

**The board's buttons** need no API of their own. A press is a row in a table, which the demo follows like any other view.

**Wrong guesses.**
- The first screenshot had 478 of 605 views "catching up". We had asked for each view by polling a future once, which we knew
  to be ready. But Tokio lets a task find only 128 things ready before it says "pending" to make it yield.
- We meant to test a stale board by taking the browser offline. That leaves open streams alone, so the test stops the gateways' processes.

**Under load.** `testing/console/soak.js`: the demo at 400,000 scans a second for 10 minutes, in headless Chromium on a busy 32-core machine (commit `ea8eea5`).
It drew 59 to 60 frames a second, the worst took 67 ms, and 0 were stale. The heap stayed between 3.6 and 4.4 MB, and
the page at 1,198 nodes. The board reads views made for it: Marrow's own hourly views change 180,000 times a second, which no browser should be sent.
