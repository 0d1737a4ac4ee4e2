# Openings in pieces

**Problem.** Each subscriber encoded the whole of a view as one line, and held it until it was sent. A large update was encoded once,
but then copied for each subscriber.

**How we knew.** A view of 800,000 rows is 33 MB as JSON. We opened subscriptions to it one after another, adding a row before each,
and read 2 kB of each (`serve --workers 2 --memory 1GiB`, one run of each program).

| | resident before | subscribers | resident after | peak |
| --- | --- | --- | --- | --- |
| a line for each | 444 MiB | 70, where we stopped | 2,508 MiB | 2,545 MiB |
| shared rows | 484 MiB | 100 | 322 MiB | 536 MiB, reached before the first subscriber |

**Options.**

| option | what it costs |
| --- | --- |
| Encode in pieces, from each subscriber's own rows | The rows are about as large as their JSON. |
| Share the rows of subscribers that open at the same time | A view's time moves on twenty times a second, so few would share. |
| Send an older shared opening, and then the changes since | The contract says that a subscription opens at a time no earlier than the last one declared. |
| Share the older rows, and correct them while they are sent | One pass over the rows for each subscriber, to find those that changed. |

**Choice.** The last. A subscriber reuses a snapshot that another still holds if at most a 32nd of its rows have changed. On the wire
a view's opening is still one consolidated line, so no client changes. A view that changes faster needs more snapshots, so they are
charged to a budget, and a subscription that finds it spent ends with `overloaded`.

An update of more than 512 KiB is sent the same way. Each subscriber then encodes it for itself, which costs more CPU than before.

**Since then.** A snapshot still had to fit in memory. [Large views](large-views.md) replaced the snapshots and their corrections with shared runs.
