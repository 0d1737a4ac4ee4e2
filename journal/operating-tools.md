# An operator could neither see nor stop anything

**Problem.** In a review of security, 300 wrong tokens, a refused read, a `CREATE ROLE` and a `DROP TOKEN` made no line of log. No statement listed or ended a session. Tokens and certificates
lasted for ever, and whoever could create a view could drop any table. The console could not say whether answers had been late at 03:00, nor open at all while the log was down.

These choices were made by argument, and checked by tests and by [a drill](#a-drill). None was decided by a measurement.

## Where the audit log is kept

| option | for | against |
| --- | --- | --- |
| a table in the log | It is replicated and backed up, and can be queried. A definition and its record commit together. | A stranger with no token could make the cluster write. Nothing is recorded while the log is down. |
| the process's log alone | Everyone collects it already. | It cannot be shown in the console. |
| files at each gateway, and the process's log | It works during an outage, and a flood costs one gateway a bounded amount. | A lost disk loses its copy, and a crash may lose the last records. |

We chose the last. Repeats are counted, and each kind has its own files, so that a flood of refusals cannot push a definition out. A definition's record is written when a guard is dropped,
since a client could otherwise hang up during the commit and leave no trace. Look again if auditors need definitions to be recorded atomically: that would take the statement's text in the tick.

## Sessions across gateways

A table of sessions in the log would cost a commit for each connection. Gateways instead ask each other, on the port for health checks, which already has mutual TLS. An HTTP connection is a
session too, so that there is one way to stop any client. Session ids start at a billion, so that `CANCEL QUERY` can take them as well as the ids of queries in the log.

## Naming the node

When one node stops, every other node's health check fails too, so those checks name everybody. A probe asks only whether a node answers, and whether its machine refuses the connection, which
tells a dead process from a paused one. Each gateway probes every 5 s for its history of memory, and at once when answers are late. The result is added to errors where they leave the gateway,
so the log and the replicas need not know the names of nodes.

## Limits for roles

- **The right to create views is a number**, `VIEW LIMIT`, like the limit on live queries. A flag would have let one token create views without end. Ownership is a privilege among the role's
  grants, so it follows a rename and ends with a drop, with no new code.
- **A role's `statement_timeout` is a ceiling.** In PostgreSQL it is only a default, which a hostile session resets.
- **HTTP is refused beyond a rate, and SQL is slowed.** Producers resend after a 429, but a SQL client would fail, perhaps on its `ROLLBACK`. A batch may overfill the bucket, or one larger than
  a second's worth could never pass. The `governor` crate does not allow that.
- **Tokens expire by commit time**, so all gateways agree on the moment.

## Certificates

They last a year. That would be a trap for `serve` and `cluster up`, which make their own and which nobody watches, so any node that finds the authority's key renews them when a third of their
time is left. Files are compared every 2 s, since a signal would have to reach every process, and Kubernetes sends none. A test lets a cluster's certificates expire under load.

## Metrics

We use the `prometheus` crate. `prometheus-client` writes only OpenMetrics, and programs that read our page expect the classic format.

## A drill

An operator who had not read the code was given three unknown faults in turn, on twelve nodes with 300 views and 2,000 scans a second. The operator had the console and the manual, and
`cluster status` where they called for it. The times run from the complaint, which came 20 to 40 s after the fault. All three diagnoses were right.

| fault | diagnosed in | how |
| --- | --- | --- |
| An etcd member is killed, and a sequencer is paused. | 14 s | The Cluster page named both, and `cluster status` said that the sequencer was paused. |
| A row divides by zero, and a new sink has no broker. | about 30 s | The Cluster page named both. Finding the row took the view's query and a `SELECT`. |
| A new view joins `scans` with itself on `kind`. | about 30 s | The Views page showed a backfill stuck at 22%, and the query explained it. **The console's own advice was wrong.** |

In the third, the Cluster page listed no problem for the view, the Views page said "You need do nothing", and the SQL page showed only a spinner. That lasted until the view was suspended,
about a minute and a half after its creation. A backfill is now listed as a problem, with advice on one that stands still. The drill and a later outage of two stores led to these changes too:

- The advice for a broken view offered `PURGE` as an equal of `DELETE`, although it rebuilds every worker.
- Routine late scans pushed a malformed batch out of sight within a minute, so refusals are now grouped.
- The Tables page did not show that a source was failing, and the Track page did not grey out old rows.
- With the log down, every page said "Reconnecting", which suggests a fault in the browser's own connection. It now links to the Cluster page.

Three things remain. The runaway view showed 9 MB, and was then suspended for holding 1,275 MiB. While it ran, the load generator saw a p99 of 2.0 s, on a busy machine whose nodes
shared one disk, but the console's chart stayed under 0.3 s. The chart leaves out the wait for a commit, which is the likely reason. And an error does not say which row raised it.
