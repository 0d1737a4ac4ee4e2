# Files by slots

## The problem

A table's files were not divided by shard, so each replica that was restored or rebuilt read all of them: 182 GB for the whole day. An import's files would have had the same fault on every load.

## Options

| option | outcome |
| --- | --- |
| A file for each range of slots | Not built. A part of 500,000 rows would make 32 files of 16,000, so the day would have 800,000 files, or be rewritten. Key ranges and periods would multiply that. |
| **A row group for each range of slots, in one file** | Chosen. The number of files does not change, and they are still plain Parquet. A store copies the groups that a shard needs into a smaller file, without decoding them. |

A file has up to 32 groups, and a multiple of the number of shards if it can. A shard of another count reads at most two groups that are partly not its own. In the test of 16 groups, no shard of three, four or five reads 1.6 times its rows.

## What it costs

Rows are sorted by event time only within a group, so each doubling of the groups costs that column about one bit a row, and a column that counts up costs more. So a single shard writes one group, and a cluster that is restored from its backup reads those files whole.
A store still reads and verifies the whole file for each shard, and from a bucket the shard does. Files of deferred changes are not grouped.

## Listing

A sweep listed every file every 10 s. Among thousands of files it now deletes what the last manifest needed and this one does not, and lists them once in as many snapshots as there are thousands, or every five minutes.
The manifest and the script for DuckDB still name every file, which is about 10 MB for each snapshot of the whole day.
