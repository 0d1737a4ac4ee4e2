# No copy under the same key

**Problem.** With parcels that are scanned for hours, a ninth of Marrow's state was filtered or joined copies of `manifests` and `latest_scans`, arranged by parcel again,
although both are already arranged by parcel. Each copy was written and merged for every change. One more copy, of the manifests by route, existed only to feed the largest.

**How we knew.** The bytes of each operator, beside `EXPLAIN VERBOSE`. The plans of the three open workloads in `bench/workloads/independent` have the same shapes.

**The rule.** A join reads the node that is already arranged by its key, and what lies between the two is applied after the lookup.

| what lies between | condition | why |
| --- | --- | --- |
| a projection | always | A join skips the changes of columns that nothing reads. |
| a filter, on the left side | the planner expects 30% of the rows to pass | In its units a change takes 2 to be joined, and 6 to be stored and joined. |
| a filter on the right of a semi, anti or left join | the same, and both sides are unique on the key, and the filter cannot fail | The join becomes a lookup, and a row that fails the filter counts as no match. With many left rows, a count that changes below its threshold would meet them all each time. |
| a temporal filter that rows never leave | the join's output follows its left side, and either the join exists, or each key has one left row and those rows are stored anyway | The temporal filter then stores the join's output, so that must not be larger or faster. |
| a join with a small table whose columns are not read | the large inputs are joined one to one, and no selective filter shrinks the copy | The small table's changes must find rows by the foreign key, so one arrangement remains. It holds groups, and not parcels. |

An expression that can fail never moves below an operator that could remove its row, and a side whose null keys must be removed keeps its copy.

**Method.** `operators --rate 10000 --retention 100 --journey 100 --barcodes --warmup 110 --seconds 20 --workers 2 --tick-ms 200`, which holds a million scans and 180,000 parcels,
and recordings of the open workloads at 10,000 rows a second for 19 s. Each row is one run, and every run of a workload gave the same checksum of all output. The machine's load average was
between 60 and 300, so there are no times here. Updates repeat to 0.01%. Total bytes vary by up to 4 MB with the moment of the last merge, so for Marrow the table gives the bytes of the nodes that came and went.

**Options**, each by itself.

| option | Marrow's state | Marrow's updates | updates in the depot, text and unhinted workloads | chosen |
| --- | --- | --- | --- | --- |
| before | 125.6 MB in all | 1,599,000 a second | 2,540,000; 2,000,000; 3,021,000 | |
| filters from 30% | -1 MB | 0.0% | 0.0%; 0.0%; 0.0% | yes |
| every filter, however selective | -2 MB | -0.7% | +0.1%; +0.6%; 0.0% | no |
| every filter, over a shared arrangement too | no plan changes | | +3.0%; +1.9%; 0.0% | no |
| filters on the right of semi, anti and left joins | no plan changes | | no plan changes | yes |
| projections, and also a `Sum` in place of each `Distinct` and its arrangement | under -0.1 MB | 0.0% | +3.7%; +0.2%; +0.3% | only projections |
| open-ended temporal filters, over a node read in place | -2.5 MB | +0.2% | 0.0%; +0.2%; +0.1% | yes |
| the same, and over joins that exist | -2.6 MB | +0.2% | 0.0%; +0.3%; +0.1% | yes |
| the same, and sliding windows too | -2.6 MB | +0.2% | -0.3%; -0.2%; +1.1% | no |
| defer every unread dimension of a keyed table | about -5 MB | +1.8% | +5.7%; not finished; +9.0% | no |
| defer a small one, if the rest is joined one to one | -8.9 MB | +0.8% | 0.0%; 0.0%; 0.0% | yes |
| **all that were chosen** | **-12.4 MB**; 108.2 in all | **+1.0%** | **0.0%; +0.2%; +0.1%** | |

The last row but one is the difference between two builds that had the other chosen rules. In the end `text_keyed_network.py` held 257 MB for 265. The other two held as much as before, in 28 and 8 fewer operators.
Their runs are too short for many rows to be overdue. No plan of TPC-H's 22 queries changes, when they are made together and without statistics.

**Both sides of the trade-off.** These are the updates a second of one view alone, with its tables, on the depot workload's rows. Each view loses one copy, and the last loses two.

| view | before | after |
| --- | --- | --- |
| `latest JOIN bookings WHERE hub_id < 50` | 57,300 | 46,400 |
| the same with `kind > 8`, which the planner also takes to pass a third, and which is rare | 42,800 | 61,700 |
| bookings for which a scan `EXISTS` | 74,600 | 54,200 |
| bookings with no latest scan that has `kind <> 7` | 66,800 | 64,200 |
| latest scans with no booking that has `status <> 'cancelled'` | 45,500 | 46,600 |
| `bookings LEFT JOIN latest`, with `kind <> 7` in the condition | 75,200 | 65,200 |
| bookings older than 2 s, with no latest scan | 49,400 | 50,300 |
| counts by kind and service, over `latest JOIN bookings JOIN routes` | 69,000 | 112,800 |

So two kinds of view pay when they run alone: a range that is rarer than the planner thinks, and a deferred dimension. Beside other views the join of the large inputs is shared, which pays for most of the second.
A join that tested the filter before its lookup would end the first.

**Wrong guesses.**

- We expected filters to be the largest part. They were a twelfth of the gain. Two thirds came from the join with the routes' keys.
- A `Distinct` keeps the same counts as a `Sum`, and only the `Sum` can be looked up. But the `Sum` reports each change of a count: a join that took 540 updates a second took 17,700.
- Deferring the routes for a top 25 brought back [a top 25 for each route](winning-back-cpu.md). Such a view now joins its filtered rows with the routes, and ranks them once.
- Deferring a dimension that is not known to be small sent every change of a latest scan to its route's worker. Without hints, Marrow took 2% more updates and kept its copies, since the top 25 still needed them.

**What is left.** Without hints or statistics, Marrow still copies the manifests by route and by parcel. The overdue manifests are still copied, since they are joined with the faster latest scans.
Ending those needs a join whose output can be looked up. Windows of several lengths each keep their own `Distinct`, 2 MB apiece in the depot workload. They could share each key's latest time,
but every window would then take two updates for each row where it now takes one, so we did not build that.
