# Derive, and do not copy

**Problem.** A stream was stored once for each operator that must remember its rows. In `long_journeys.py`, three windows, a first row, a `DISTINCT` and a join each kept the scans by barcode.
Together they took 509 of 1,478 MB, and three fifths of the operators' time. Marrow's one `count(DISTINCT)` held as much as its arrangement of all the scans.
In `depot_dashboards.py`, six windows and the joins of six views each kept the bookings.

**How we knew.** The bytes and the time of each operator, from `operators --plans`.

**Method.** Four workers on four cores of a machine whose load average was 80 to 200. Each figure is one run. Bytes vary by about 5% with the moment of the last merge, and counts repeat.
Times varied by half from run to run, so only shares within one run mean much. Every run of a workload gave the same checksum of all output.

| workload | options of `operators` |
| --- | --- |
| Marrow | `--rate 130000 --barcodes --retention 20 --warmup 22 --seconds 10` |
| `long_journeys.py` | a recording at 20,000 scans a second with 100 s of them loaded, `--warmup 5 --seconds 10` |
| `truck_pings.py` | a recording at 4,000 pings a second, `--warmup 5 --seconds 10` |
| the depot, unhinted and text workloads | recordings at 130,000, 100,000 and 80,000 a second with a retention of 20 s, `--tick-ms 200 --warmup 22 --seconds 10` |

## One operator for a key's few rows

`Node::Derive` reads an arrangement by some key, and computes a `DISTINCT`, a top-k or a window function whose groups lie within that key. `crates/plan/src/lower/derive.rs` has the rule and its conditions.

A key with a million rows must not be read again at every change. We built only the last of these.

| option | what speaks against it |
| --- | --- |
| decide by statistics | Tables are often empty when their views are made, and an average hides the one parcel that is stuck on a sorter. |
| store every key while memory is ample | The state would be no smaller until it was too late. |
| **give the keys that have over 32 rows to the ordinary operator** | Such a key's output is retracted and added again, once. |

The set of heavy keys affects no answer, so the node is right with no state at all. That spared us a backfill and a rule for rescaling. The price is that a new view, or a rescaled replica, works through each heavy key at that key's first change, and not in slices.

| operator, before slabs and key tables | stored: MB; cores | derived: MB; cores |
| --- | --- | --- |
| `long_journeys.py`: one `lag` stored, three derived in one node | 60 to 102; 0.64 to 0.76 | 0.9; 0.45 |
| its first scan of each parcel | 75; 0.32 | 0.3, and 20 to arrange the output for joins; 0.24 |
| its `DISTINCT (depot, barcode)` | 77; 0.09 | 0.4; 0.14 |
| all of it, with the 136 MB of the one arrangement | 1,478; 2.17 | 1,134; 1.67 |
| Marrow's `DISTINCT (hub, hour, parcel)` | 39; 0.30 to 0.33 | 0.8; 0.58 |
| the same, with the tally | | 0.8, and 4 to 7 for the tally; 0.33 |
| the unhinted workload's three extremes of each parcel | 37; 12% of the operators' time | none; 17% |

The cores of the whole workload are CPU time. Those of single operators are by the clock, and the unchanged operators of `long_journeys.py` were a fifth to a half faster in the second run.

**The tally.** Three quarters of the derived `DISTINCT` was its lookup. But if a group has no other row, the answer needs none. One byte of each row's hash proves that, and the lookups fell from 1.82 to 0.85 for each row of input.
The rest are mostly true duplicates. The tally takes 1.5 to 2.7 bytes a row. Those count against the memory budget, but not among the operator's bytes.

**Wrong guesses.**

- We expected deriving to save CPU as well as bytes. It does for windows, whose state was rewritten at each change. For a `DISTINCT` it only drew level, and only on a few large runs.
- On slabs, with a retention shorter than the hour, a lookup searches every slab: 65 searches of a run for each row of input, where there had been 12. Marrow's derived `DISTINCT` then took 28% of the operators' time.
  So with a retention of up to five minutes it is stored, unless its bucket of time leaves out most slabs. We chose that limit, and did not measure it. With a retention of an hour the cost is paid in full.
  In two quieter runs it took 0.44 cores and 0.9 MB derived, and 0.18 cores and 72 MB stored in a key table. `long_journeys.py` holds 1,217 MB with this limit, and 1,129 without.
- We first derived every top-k that keeps losers. Where rows only expire, a minimum keeps just the few losers that outlast the winner, and a lookup cost half as much again. Those are stored as before, unless the oldest row wins.

## Three more kinds of copy

| what was copied | the rule now | gain |
| --- | --- | --- |
| Views that read different `lag`s of one window each had a node. | Those calls are shared, by the usual rule of demand. | `truck_pings.py`: 76 to 65 MB, and 3.3 to 2.5 cores. |
| `due BETWEEN now() AND now() + N` stored each row twice for each `N`. | It is two filters. The first is common, and the second shares one schedule. | The depot workload: 561 to 463 MB, of which about 9 are a derived `DISTINCT`. |
| A view whose aggregate mixes a table's columns with a dimension's stored the table once for each dimension. | Such views share one chain of joins, with the columns that any of them reads. | The depot workload: 463 to 410 MB, 45 fewer operators, and 0.83 s for a new price list where the start took 1.1. |

A chain with every column of its dimensions would have been simpler. But a change to a column that no view reads would then rewrite all the rows that match. So columns are sharing candidates of their own.
A view that is made later, and reads one more column, gets its own narrow copies until enough others want the wider chain.

## What is left

- Without `partition_by`, a stream is still stored twice: as the table, and by its key. The log divides rows among shards before any view exists.
- `long_journeys.py` stores its wide parcels three times, since a join's output cannot be looked up. That is 230 bytes for each scan.
- Without hints, groupings by the arranged key still exchange the stream for themselves, although the arrangement's changes are on the right worker.
- The tally could say in which slabs a group has rows, and so spare a lookup the others.
- Several derived nodes of one source each make their own lookup.
