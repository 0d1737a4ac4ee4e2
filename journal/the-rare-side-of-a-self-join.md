# The rare side of a self-join

**Problem.** "Parcels that were delivered after they were damaged" joins two filters of the scans by parcel, and stored a copy of each. The delivered scans took 1.6 bytes for each scan held,
which was the largest state outside the key group. The damaged ones took under 0.1. The scans are stored by parcel already, so the rare side could look the other up there.
But the two filters look alike, and the wrong choice costs a search of the slabs for every common row.

| option | why, or why not |
| --- | --- |
| Guess from the SQL, for example that the earlier event is the rare one. | It is true of this query, and of no others in general. |
| Read both sides in place. | Every delivered scan would search the slabs, once as it comes and once as it expires. |
| An operator that stores both sides, and drops the larger. | It needs a new form of state, and its own backfill, sweep and rescaling. |
| **Measure each value's share, and plan the view again** (chosen) | The join in place exists, and so does [replanning](planning-from-statistics.md). No answer depends on the figures. |

## How

A table's sketch already hashes every value. It now also counts one row in 61, for each column that has shown at most 32 values. The catalog gets only 16 bits of each hash, so a purge has nothing to erase there.

A side is read in place if it has a 32nd of the stream, and 16 times the rows of the other. Both are judgements from the costs of earlier runs, and were not tuned. A term that was not measured counts as passing every row of the rare side.

The planner's model of work cannot choose this plan, since the join then takes all the stream's changes. So there is a second reason to plan a view again: that it would copy a quarter as many rows of a stream under the stream's own key, and 250,000 fewer.

- **Only the shares are adopted.** Later views are planned from the figures that earlier ones recorded. With the scans' size recorded and the manifests' not, they could have come to other joins than the running ones.
- **It happens once.** A view whose plan was made from shares is not planned again for them, so two plans cannot take turns. If the rare value later becomes common, each of its rows costs a lookup until the view is created again.

## Measurements

In [the run that measured both changes](matched-rows.md#measurements), the replanning began 20 s into the load. The view was switched 106 s later, once its new plan had the history that subscribers are promised, and the copy was then gone.
The new join took 1.1 of the operators' 25 µs for a scan, since it probes for every scan. The two changes together left the process's CPU as it was.
