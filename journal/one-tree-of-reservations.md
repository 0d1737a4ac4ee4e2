# One tree of reservations

## The problem

The gateway had ten accounts, each with a fraction of `--memory`, and views had a limit of their own. Together they promised several times the budget, and a server with no rows took 1.2 to 1.8 times it.
All figures here are single runs of a development build on a busy machine, with a temporary allocator that sampled stacks.

## The root

| option | outcome |
| --- | --- |
| Make the fractions add up to one. | Not built. Each documented limit would shrink, and refuse what fits today. |
| Limit the sum of all estimates. | Not built. Accounts that could hold about 800 MiB took 627. And under Marrow's views 487 MiB were resident while 279 were allocated, so a sum misses two fifths. |
| Limit the resident size. | Not built. A statement is granted its memory long before it has allocated it, and freed memory stays resident. |
| Measure by how much the process exceeds its reservations, and add the reservations of the moment. | Chosen. The most of the last second counts. What is not counted anywhere still leaves less room. |

Two rules keep a measurement from refusing too much. Each class has an assured part, and nothing is refused while all that is counted fits in nine sixteenths of the budget.
When the process is short, pages are evicted first, since the root counts them as free. Statements then wait 2 s and large inputs 3 s, and only then is a statement refused.

**Wrong guess.** We first counted the program's own file, which is 70 MiB in that build. New connections were refused at 441 MiB of 512, and Marrow's batches waited for 34 s. Without it they waited for 5 s.

## Definitions

A restart needs their memory again, so they go by an estimate from the catalog alone. The gateway plans the change, unless even the largest plans would fit. These peaks gave the constants:

| definitions | workers | nodes | peak, MiB |
| --- | --- | --- | --- |
| 800 short aggregates | 12 | 7,036 | 738 |
| 400 joins with a window | 12 | 4,401 | 509 |
| 200 views of 100 columns | 2 and 12 | 602 | 156 and 350 |
| 100 views with long constants | 2 | 300 | 351 |
| 1,000 plain views of 200 columns | 2 | 2 | 401 |

Our first guess, 6 KiB for a node and two copies of its expressions, was a quarter too low for the joins and twice too high for long constants.

## What did not help

Under Marrow's views the allocator's slack was 160 to 200 MiB. It was about the same with no delay before purging, with more frequent collection, and with pages that any thread may take back.

## What is left

The dataflow's buffers, key tables, the feeds' errors, producers' receipts and live queries' answers still have shares of their own. The root sees what they take, but cannot refuse them.
A view's small changes of the last minute cannot go to disk, and are the largest item under Marrow's views: 186 MiB in 1 GiB. They are now [bundled](bundles-of-small-changes.md).

With 12 workers in 1 GiB, those views took 50,000 scans a second for 100 s. No batch was deferred, the longest receipt took 225 ms, and the process peaked at 1,075 MiB.
In a run while the machine's load was over 600, receipts took up to 24 s.
