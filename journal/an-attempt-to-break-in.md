# An attempt to break in

**Problem.** [The promises about security](../docs/operations/security.md) had been tested only by their author. Someone who wrote none of the code read
every way in, and attacked real processes with a stranger's, a scanner's, a dashboard's, a monitor's and an analyst's (`LOGIN`) rights.

Nobody got in without a token, and nobody read a row without a grant. What gave way was the *time* at which rights are checked, and
what one token may take from all the others. Tests are in `testing/program/api/intruders.rs`, `budget.rs` and `offload.rs`.

## What gave way

| who | did | now |
| --- | --- | --- |
| `LOGIN` | Kept `BEGIN; INSERT` open, and committed after `REVOKE`. After `DROP` and `CREATE`, its rows went into the new table, on which it never had a grant. | A transaction notes each privilege that it has used, and they are checked again at the commit. |
| a scanner | Stalled 99 bodies, each as large as the budget still allowed. Another scanner's batch of 200 rows got 429. | A token's requests count as one, and must leave as much room as they hold. |
| `LOGIN` | Sent nine slow constant expressions, which took all eight turns for blocking work. Large batches hung, and so did the owner's `DROP TOKEN`. | Roles' SQL has turns of its own, two for each token. |
| `LOGIN` | Took the process past 3 GB, where we killed it, in seven ways. | See below. |
| `LOGIN` | Sent 1,500 columns of `repeat('x', 131000) \|\| ...`. The cell spent over 5 s planning 200 MB of constants, and declared nothing meanwhile. | Planning a role's query is metered. |
| a dashboard | Kept its subscription after a revocation, at a gateway that heard from workers and not from the log (known already). | A token is sent nothing later than its gateway has heard from the log. |
| `LOGIN` | Could learn the name of a table two views away, from the refusal to show a transaction its own rows. | The refusal names none. |
| another user of the machine | Read the rows and SCRAM's keys on disk, with or without `--tls`: folders were 755. | The commands that keep data set their umask. |

For the subscriptions we first thought of a timer: end them after so many seconds with no tick. That leaks for those seconds, and ends
them in every outage. Comparing the feed's time with the log's leaks nothing, and costs only those who hold a role's token.

## Memory

Peak resident memory of a debug build of `serve --workers 2 --memory 2GiB`, which idles at 60 MB, under the default limit of 256 MB:

| | bytes of SQL | before | after, MB |
| --- | --- | --- | --- |
| `repeat('x', 131000) \|\| i` over 40,000 `VALUES` | 309,000 | over 3,000 | 693 |
| the same, with no `\|\| i` | 309,000 | over 3,000 | 698 |
| 40,000 such calls in one `IN` | 760,000 | over 3,000 | 764 |
| an `IN` of 8 million ones | 16,000,000 | over 3,000 | 78 |
| prepared statements of 200 KB | | over 3,000, at the 85th | 508 |
| settings of 900 KB, copied by savepoints | | over 3,000, at the 36th | 79 |
| `count(DISTINCT repeat(...) \|\| i)` over a series | 79 | over 3,000 | 626 |
| a cross join of two series of 100,000 | 72 | 365 | 364 |
| a `string_agg` of 13 MB, joined to a series | 126 | 1,068 | 1,063 |

The first six never reached a worker: they were the gateway's. The seventh sat in queues between operators, which the limit didn't count.

| option | |
| --- | --- |
| count in the allocator | It sees everything, but can't refuse: a failed allocation ends the process. |
| a process for each role's query | The only real bound. But a query reads the views' arrangements in place, which is why it is cheap. |
| **meter expressions, and count what is kept** | Small, and it stops every case that we found. It proves nothing about those that we didn't. |

The meter (`crates/scalar/src/meter.rs`) never changes an answer. A gateway that runs out refuses the statement, and a worker tries
again with fewer rows. A join still sizes its pieces in rows, so the last line of the table stands, and `LOGIN` is still not for strangers.

The main job pays nothing that we can measure. In four pairs of `deltaflow bench --rate 100000 --warmup 3 --seconds 15`, side by side on a busy
machine, it took 1.89, 1.83, 1.88 and 1.76 cores without 83b140e, and 1.86, 1.85, 1.91 and 1.73 with it. Two pairs of debug builds, run in turn, had suggested 2 and 8% more.

## What held

- **HTTP.** Eighteen paths, some with `..`, `%2f` and doubled slashes, by four methods, with no token and with a role's. Names of blobs that climb out of the folder.
- **The PostgreSQL protocol.** 3,300 conversations with damaged start-up, SCRAM, cancel, extended and `COPY` messages; a start-up
  that claims 900 MB; plain text to a server with TLS. Any panic there would end the process, and none came. Nor did one in 154,000 damaged Arrow batches.
- **SQL.** Forty statements: hidden tables in subqueries, `USING`, `RETURNING` and writing CTEs; errors from the rows of a sibling view, with which a
  granted one shares its plan; the columns that only order a view; `pg_get_viewdef` over a range of OIDs; `SET ROLE`; granting to oneself.
- **A cluster with `--tls`.** None of the nodes' ports answers without a certificate. With logging at `debug`, no token and no Kafka password
  was in any file or command line, but for the owner's in `cluster.json`, as documented.

## What is left

- **Certificates don't expire.** They are read only at the start, so an expiry would be an outage with a date on it, and would shut out
  a stolen key only a year later. Reloading must come first.
- A restored backup brings back revoked tokens, since the revocations were in the log that was lost. It now says so.
- No token has a limit on its rate, on the time that its queries take, or on the number of its producers, whose receipts are kept for a week.
- The room for input is shared, so several stolen tokens together can still fill it.
