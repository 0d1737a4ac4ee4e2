# Views that are larger than memory

## The problem

[Bounded work](bounded-work.md) lets a wide time stream through the operators, but everything after them held it whole. The collector kept a time's rows
in memory and consolidated them in one step. The feed kept a view's content as one packed buffer, which every read, every checkpoint and every new gateway unpacked or
encoded whole. Two limits of 256 MiB or more kept that from ending the process, by suspending the view. So a view of 50 million rows could not exist under `--memory 2GiB`.

## The options

**An arrangement for each view**, with the pages and checkpoints that operators have. Pages are in the order of their keys' ranks, and their indexes never leave memory.
A view's rows are only ever read from first to last, by readers who want them in the order of their values, and gateways would have needed traces and merge threads. It would
also have made each of 600 small views sort and index every change. This was rejected on paper.

**Unsorted pieces on disk.** That bounds memory and costs least to write. But the contract says that no row comes twice at one time, so each reader would have to
consolidate the whole view for itself.

**Gateways that keep only what is watched.** That saves their disks, but a first read would wait for the whole view to arrive, and a subscriber could not
resume at another gateway. It can be added later on top of the next option.

**Sorted runs of packed blocks, without an index, which is what was built.** Up to 512 KiB, a change or a content is still one unsorted chunk, and takes the same path as before.
Beyond that it goes through an external merge sort. The result is immutable, so the feed, its checkpoints, its mirrors and any number of readers share it.

## The details that mattered

- **The collector merges in slices** of 5 ms, between its other work. A thread for this would have needed its own ordering and cancellation, and slices need neither.
- **A view's base is a few runs**, each over four times the size of the next. With one run, either each reader would sort minutes of changes, or the
  whole view would be written again every few seconds.
- **Parts are gathered for each connection**, and the delta that follows them takes effect at once. Replicas may cut a change into blocks differently, so taking
  some parts from each would have needed a canonical division. The price is that a gateway may receive and store a wide change twice.
- **A minute of history is too short** for a subscriber who needs two minutes for the opening, or for a gateway on a slow link, which would have been sent
  the view again and again. Both now pin the history, within limits. Sending such a subscriber one difference, from its opening to the present, would
  have needed no history, but it would have moved changes away from their stamps.
- **Blocks have a least size.** At first they shrank with the budget. Under a tiny budget a block then packed into far less than the 4 KiB that it takes on disk.
- **A burst of events is limited by time.** It was limited to 64 batches, and during a wide change another view then waited 1.4 s. With a limit of 5 ms it waited 0.9 s.
- **The limit on size had also stopped exploding joins.** Without it, the fault suite's view of 64 billion rows was not suspended, since the rule for a step that
  does not end counted only the rows that operators take in. It now counts a view's output too.

## What it did

A view joined 50 million rows with one dimension row, under `--memory 2GiB`. A hundred subscribers then read it at 128 kB a second, two of whom later sped up and counted all the rows of its
opening and of the change. Each figure is from one run, on a machine with 32 cores and a load average of 140 to 240, so the times say little.

| peak resident MiB | `serve`, 4 workers | a worker of 12 nodes | a gateway of 12 nodes |
| --- | --- | --- | --- |
| Creating the view | 1,532 | 1,512 | 182 |
| A hundred slow subscribers | 1,485 | 1,464 | 345 |
| Changing every row, while in the cluster one replica was killed | 1,513 | 1,465 | 341 |
| Rebuilding without checkpoints | 1,833 | 1,945 | 187 |
| Restoring from a backup | 1,745 | 1,776 | 188 |

Most of a worker's memory is the table's pages, which take whatever is free.

## What is left

The collector is one thread, and took 0.4 µs for each row, so it limits the speed of a wide change. A change that takes more than 100 s still gets its view suspended for lag. That
happened on two shards on this busy machine, where the others took 50 to 75 s, and once 199 s. Another view's worst wait was 0.9 to 4 s, which has yet to be measured on a quiet machine.

A subscriber still encodes a long line for itself, so a hundred subscribers cost a hundred times the CPU of one. Sharing the encoded pieces would help
only those who read at the same speed.
