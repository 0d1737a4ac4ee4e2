# Counting work by operator, and loads with long histories

**Problem.** State and execution are being redesigned, and three things hid whether a change helps.

- The benchmark rerouted a parcel 5 s after its booking. A parcel whose journey takes hours has no scans by then, so no change to a manifest ever had to find old rows.
- With 2 GiB a scan read 20 KB, and no figure said which operator did the reading. It had to be guessed from the plans.
- Times on a shared machine vary by 15% or far more, and all our workloads with a long history had Marrow's narrow rows and its one large key.

## Changes in the middle of a journey

| option | what it costs |
| --- | --- |
| Give each parcel a moment of change, derived from its number. | A batch must find the parcels whose moment falls in its slot, which means going through all live parcels. |
| Add the changes to the batches of bookings. | The check makes a batch again for each range of parcels that it may touch. Every booking would be made once for each half million live parcels. |
| Number the changes, let each pick a live parcel, and send them in batches of their own. | One more batch in each slot. A parcel may change twice, or come back after it was cancelled. |

We chose the third. The check applies batches in the order of their stamps, so it needed no change, and the batches that it repeats hold 2% of the bookings.
In a loaded history, the changes of one round come before that round's scans. So the load is still kinder than the stream.

## Counts of work

Work for one operator is done on five threads: its worker, the merge thread, an offload thread, the thread that spills, and the one that saves checkpoints.

| option | what it costs |
| --- | --- |
| Pass a meter to every function that does work. | `Chunk::gather` would need one. |
| Keep counts for each thread, and add them up for the process. | It names no operator. This is what the first, temporary counters did. |
| Take the difference of the worker's counts over each turn. | It misses four of the five threads, and charges a merge to whichever reader set it off. |
| Count in a thread-local, and let whoever knows the owner charge an account for a while. | A state's format and each page hold a pointer to their owner's account. |

We chose the last. In a loop, at best of 300 tries, a count takes 1 ns, an empty charge 10 ns, and a charge with four kinds of work 19 ns. There is a count for each chunk and
a charge for each turn. The whole engine has not been timed with and without them.

The first use was `operators --rate 20000 --warmup 8 --seconds 6 --workers 2 --barcodes --retention 10 --memory 16MiB`, which starves the state of memory. Of 61.5 KB read for each row of input,
`latest_scans` read 9.7, the top 1 of the `DISTINCT` 7.6, and two joins with the manifests 5.7 and 5.5.

A run that is listed in a directory counts as searched only for the keys that the directory names it for. The temporary counters counted every key, so they gave more for large state.

## The stages of a tick

The driver already wakes whenever the tables or the views move on, so it times the stages without any new message. The figures are totals and not histograms, which gives means
and no tail. `deltaflow_freshness_seconds` has the tail of the whole.

## Two workloads

`long_journeys.py` and `truck_pings.py` make their histories with the same functions as their streams, at negative times.

**Wrong guess.** The first version of `long_journeys.py` sent seven batches every 20 ms, and made free text one word at a time. At only 1,000 scans a second, on a crowded machine, the referee fell 18 s behind:
the cost was in the calls and not in the rows. Now only the scans are sent that often, and a column of text takes one call. A lane needs an eighth of a core at 5,000 scans a second.
