# Keeping old rows apart from new ones

## The problem

With serial parcel numbers, 99 million scans under a 4 GiB budget read 1 GB from disk. With barcodes, which come in no order, the same job read 44 GB and was
3.8 s stale. Differential's spine merges runs of equal size for ever, so the largest run holds most of history, sorted by key. Serial keys make key order the order of
age, so the pages in use are few. With unordered keys, the parcels that are travelling now are on every page, and so are the rows that expire next.

## The options

**Sort by time first, and then by key.** A lookup by key would have to probe every time bucket, and not every arrangement has a time column.

**Drop whole runs at expiry,** as a time-windowed compaction does. This works for a table's own rows, which already expire without being retracted. An
arrangement further down learns of expiry only as retractions, and has no column that says when a row will go. Where it does have one, this has [since been built](self-expiring-arrangements.md).

**Stop merging a run once it is large, and keep such runs in order of age.** This needs no knowledge of the query. The keys in use were written recently, and rows that
expire together were written together, so only the two ends of the list are read. Per-page filters keep lookups out of the middle. This is what was built.

## Retractions must find their rows

Without merges between old and new runs, a retraction never meets the row that it undoes. A test keeps 100,000 live rows while four times as many
pass through, with an update to each young row. With runs that only retire, it ends with 560,000 rows stored. So when a run retires, a sample of its retractions is
looked up in the older runs' indexes. If they belong near the front, the run is split, and those rows are pushed down past the runs that lack their keys. The front runs
are merged once half of them is waste. The test then ends with 180,000 to 193,000 rows, and no run of more than 8,500.

## Wrong guesses

- The first version followed each split with a merge of the moved rows and their targets, if the merge passed a test of its price. After one refusal the
  front only grew, the price only rose, and it never recovered. Choosing the merge afresh each time, from the waste of each prefix, has no such state.
- Merging any prefix that was wasteful enough, or all runs when the whole was, rebuilt one large run that spanned the history, which is the very thing to avoid. A prefix is
  now merged only if its output is small, and a full merge needs 60% waste, which updates to young keys cannot reach.
- Sampling evenly spaced rows found no retractions at all in one test, because updates come as pairs and the spacing was even. Each sample is now drawn at random within its stride.

Runs retire only once memory is filling, since a few large runs are faster to search than fifty small ones.
