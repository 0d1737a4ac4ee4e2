# A manual with fewer subjects

**Problem.** The manual had about 105,000 words and the changelog 17,000. Many sentences had been compressed to fit a cap on words, so each new caveat had displaced an explanation.
Over half of the README was a table of known issues, with about 95 ids. Sizes and thresholds stood in the prose of several pages, sometimes twice, and nothing compared them with the code.

## Limits

| option | why, or why not |
| --- | --- |
| A test in the program, as for the command reference, which imports each constant. | Most of the constants are private, and in eight crates. They would all have had to become public, and the test would need the whole engine built. |
| Markers within the page, which a test fills in. | There would be one file, but its source would be hard to read, and people read it as source. |
| **A template, and a test that reads the constants from the source as text** (chosen). | It takes a tenth of a second, and changes no engine code. It computes only numbers, products, shifts and durations, and fails clearly at anything else. |

**What this does not check.** The shares of `--memory` are mostly expressions within functions, such as `MemoryClass::limit_bytes`, and not constants. Those figures are written in the template by hand, and so are the ones that are derived from several constants.

## The changelog

The lists of fixes are gone, since [the bugs' entries](bugs/README.md) have them. The upgrade steps stay, grouped by feature, because any release can be upgraded straight to the newest.
Thirteen steps that a later release had made needless were dropped, such as those for Debezium's snapshots in 0.4.0.

The changelog also described the formats that 0.2.0 added. No user needs those, so they are kept here.

| format | what is new |
| --- | --- |
| Ticks | Each holds the hash of the one before. A layout names the witness that is being replaced, and a tick can say that a batch was answered before. The progress of a backfill names the views that it is for. |
| Segments | A transaction's guard names the tables and views that it relies on. Until the upgrade is finalized, a large `UPDATE`, `DELETE` or `ON CONFLICT` can get `40001` if others keep dropping or altering unrelated ones. |
| Receipts, format 3 | They keep a batch's answer and a SHA-256 fingerprint, and take about 30 bytes more. Format 2 is still read. |
| The catalog and positions | They record which table a table was copied from, when each view took its name, when a view's two plans agreed, and until when roles' ad-hoc queries wait for a checkpoint. |
| Connector records | An archive's record names the view that it was read from. A source has a second record, for the identity of the other side. A Kafka source's offsets are followed by a hash of each partition's last record. |
| A table's files | Rows that Parquet cannot hold are kept in a file that ends in `.changes`, which DuckDB does not read. |
| Checkpoints and plans | Nodes' ids are SHA-256. A manifest names its pool of workers, one that ends in `.partial` holds only the views that keep up, and plans have the new function `or_null`. |
| Cursors of pages | One that holds a hidden sort value is encrypted, and 0.1.0 refuses it. Any other ends in a hash of its order, which 0.1.0 passes over. |
| Messages between nodes | Witnesses, leaders and the members of a replica say more about their health. A node tells its configuration, and proposes its layout to the sequencers. A worker tells its state version, and whether it waits for a checkpoint. A query's large answer is fetched in parts. |

## Figures

The page on performance mixed the runs of many builds. One script, `bench/scripts/figures.py`, now produces all that it shows, and [the older figures](figures-of-earlier-builds.md) moved here.

## What was not reached

The aim was about 50,000 written words. Counted by `wc -w`, without the generated pages and the lists of functions and metrics, the manual went from about 94,000 to about 92,000, which now includes the known issues, and the changelog from 17,000 to under 9,000.
Most of what we read was a limit, a reason or a step that still holds, and unpacking a compressed sentence makes it longer. Only past runs, lists of modules and what stood twice could go. To come near the aim, the product itself would need fewer special cases.
