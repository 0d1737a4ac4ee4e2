# The model: consolidation, compaction and sharing

**Problem.** Everything after the log is a stream of (row, time, diff). Three things keep such a stream from drowning its
consumers, and each has to happen somewhere in particular, or it costs more than it saves.

**Consolidation** adds up the diffs of equal rows. A scan replaces its parcel's latest one nine times in ten, so the shared
`parcels` join emits 720,000 updates a second at 400,000 scans, and most views keep only columns in which the old and the
new row agree. We consolidate where rows are about to cost something (before an exchange, and on entering an arrangement)
and once more for each view, never after a filter or a projection. Of those 720,000, the top-1 behind
`most_urgent_per_region` takes in 57,000, and the sum behind the customers' views 301,000 partial sums
(`cargo bench --bench operators`).

**Compaction** forgets the distinctions between times that no reader can ask about any more. In differential each update
carries its time, and a merge advances it. Our times are totally ordered and we cut a batch at every tick, so a run needs no
times at all: a reader holds the trace's physical frontier at the first tick it has yet to read, and whatever is merged
behind that frontier is thereby compacted. Reads of the past (`as_of`, `after`) are served from the feed, so no client ever
holds a trace back, and a checkpoint or a new view takes its runs and lets go at once. The only lasting holder is a join
that lags, which is bounded by the suspension of its view.

**Sharing.** A node is named by a hash of its operator and inputs, so equal sub-plans are one node with no registry of
indexes. In differential's usual style only arrangements are shared between dataflows, and each view repeats the joins above
them. Here any node's changes can be subscribed to, so `parcels` is joined once for the 248 views that read it, without
being stored. A new reader gets the content of a stateless node by running it over the runs upstream.

| what a later view shares | cost for Marrow |
| --- | --- |
| arrangements only | each of some 15 shapes over `parcels` probes again: 0.45 cores each, as measured for the one |
| an arrangement of every shared join | 720,000 wide updates a second to store, and 17 columns a parcel to hold |
| any node's changes (chosen) | one join; a new view's first answer recomputes it once |

**Wrong guess.** We expected to need the time column for joins whose two sides arrive at different speeds. Making the join
wait for both sides of a tick, and read one as it was and the other as it is, removed the need.
