# Hashing threw away what the keys knew

**Problem.** Arrangements took 70% of the dataflow's time, and a held scan 66 bytes, where we want 48. Worse was to come with size. In
hash order the parcels in use lie evenly among those of eight hours ago, so every lookup probes every run, every merge rewrites
every page, and no page is ever cold enough to leave on disk.

**How we knew.** `perf record` of `cargo bench --bench operators -- --retention 30 --warmup 45` at `8623c5f`: merges 29%, finding
keys 18%, reading their rows 14%, other sorting 10%.

**Options.**

| option | why, or why not |
| --- | --- |
| one flat filter for each run | makes a probe cheaper, but leaves all the rest |
| sort by the key's values, whatever they are | a comparison of several columns, or of text, at every step of every search |
| one number for each key, which keeps close keys close (chosen) | below |

A key of one word is its own rank. Then it needn't be stored beside the index, nor checked when it is found, and where keys are
dense the index is just a bitmap. A key of several columns has the sum of its words, spread by 24 bits of hash, or by 32 if there is text.
So `(hub, hour, parcel)` clusters by hour and by parcel, and no planner has to say which column matters. Random or text keys are no worse
off than they were. A schedule's key is its due time.

Four more changes came in the same commit, `94f1fed`, and were not measured apart:

- A row's fields lie side by side in a page. A match costs one or two cache misses, where it cost one for each column.
- Where a key has one row, a run holds only the new one. That halves what is written, and merges compare no values.
- Each row is sorted as one number, which holds its rank and as much of its next columns as fits.
- Pages have 2,048 rows, and are cut where new keys and expiring ones leave a chasm between them.

**Measured.** The workers' CPU time, with 4 workers, in single runs on a 32-core Xeon whose load average was 100 to 160. So take a tenth as noise.
Bytes are exact, and every version gives the same checksum of all output.

| | before | `94f1fed` |
| --- | --- | --- |
| growing to 18 M scans: cores | 5.2, 6.0 | 3.1 |
| state, MB | 1,193 | 966 |
| 12 M scans, expiring as fast as they come: cores | 8.0 | 5.5 |
| state, MB | 1,098 | 810 |

**The empty batch.** Before each batch we gave the spine an empty one, to cover the idle time. It went in at the lowest level, and so
forced a merge at every level up to the real batch's. Without it, and with sizes counted in 32s of rows, merges fell from 24% to 20% of Marrow's
time on 12 workers, and taking snapshots from 8% of 600 unlike views' to under 2.5% (`69e54a7`).

That had a price which we hadn't foreseen: the largest batch merged less often, so scans by parcel held 22.8 M rows for 12 M live ones. A merge
that takes most pages over unread is cheap, though, so dead rows are now weighed against the rows that would really be rewritten
(`waste.rs`). With our own generator at the same size, it holds 14.0 M. Where every page overlaps another, up to half may still be dead.

**Long text.** `bench/workloads/text_keys.py` keeps about ten copies of addresses of up to 100 bytes, and took 700 bytes a row. A string
in a page now borrows the beginning of an earlier one, and chunks that are picked from others share their heap. At 4.8 M rows, state fell from
3,339 MB to 823. The workers' CPU time did not change (7.43 and 7.46 cores): what copying saved, finding lenders spent. Our first way to find
one looked at eight bytes in the middle, and a test showed two hosts' addresses evicting each other for ever. Now it hashes the first half.

With rows expiring, half of that workload's time still went on packing and unpacking text. Copying a fixed block for each string, in place of a call
that sizes itself, and finding repeats in a plain table, took it from 10.0 and 10.6 cores to 9.7 and 9.0 (alternating, 7 workers on an 8-core VM). Merging wide
rows eight runs at a time, for fewer rewrites, gave 9.2 and 10.3, and was dropped.

**Not tried.**
- Storing no retractions where rows only expire, and filtering by time instead. It would save about 5% of Marrow's time.
- Keeping the smallest runs unpacked. Packing and unpacking them is about 10% of the time of 600 unlike views.
- A general compressor such as FSST. Identifiers with no common beginning, like UUIDs in text, cost their length and some five bytes.
