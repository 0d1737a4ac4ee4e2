# Why processes passed their budget

## The problem

The fault `expensive-views` killed two processes in 640 views for passing `--memory` by a tenth, and a long run with 125 million barcodes was resident at up to 2,660 MB
under a budget of 2,147. With `serve --memory 512MiB` the fault killed the process in each of three runs, within seconds, which made it easy to study.

A build with a counting allocator logged three sizes at each look of the eviction thread: what was resident, what was allocated, and what the arrangements held.
The machine was shared, with five or more runnable threads for each core, so there are no times here.

**Wrong guess.** We suspected that reservations do not evict pages first. At the kills the arrangements held only 16 to 140 MiB, so there was little to evict.

## The causes

| what the log showed | cause | change |
| --- | --- | --- |
| Allocated memory rose from 180 to 412 MiB in 50 ms. | `max(w) OVER (...)` copied a string of 100 kB once for each frame that it won. The reservation covers only the rows that were read. | Neighbouring rows share one copy. The same goes for `min`, `first_value`, `last_value` and `nth_value`. |
| The first look found 538 MiB resident and 92 allocated. | The eviction thread started only when something first had to be spilled, so until then nothing made the allocator give memory back. | The thread starts with the process. |
| Up to 457 MiB was resident but not allocated. | The allocator keeps freed blocks, and wide rows free hundreds of MiB between two looks. | Near the limit, blocks are given back as they are freed. |
| With barcodes under 768 MiB, 804 MiB was resident, 445 allocated, and 260 in arrangements, of which 68 could not be evicted. | The filters, the quarter of the budget that pages were always left, and the allocator's slack added up to more than the budget. | That quarter shrinks, as far as a sixteenth, once the process is over its budget. |

## Options for the allocator

Each was run on two seeds of the fault under 512 MiB, with the window functions already fixed. The limit is 563 MiB.

| option | most MiB resident but not allocated | peak MiB |
| --- | --- | --- |
| Collect at each look near the limit | 407 to 457 | 555 to 586 |
| The same, without huge pages | 383 to 457 | 549 to 558 |
| The same, and threads keep no full pages and collect more often | 397 to 403 | 523 to 569 |
| Give back every block as it is freed, always | 186 to 247 | 448 to 517 |

Only the last one helps, and it costs page faults. So it applies only while the process is past half its budget and within 320 MiB of the limit, or has passed 31/32 of the budget.
A process with room to spare pays nothing, and one whose state fills a budget of about 2 GiB or less pays all the time.

**Wrong guess.** We first allowed 192 MiB, which covers the growth between two looks. Five of six runs were still killed, at 563 to 570 MiB. The likely reason is that memory which
was kept earlier had become the unused part of the allocator's own pages. With 320 MiB, six seeds ran 480 views with no kill, and peaked at 517 to 550 MiB.

With 7.7 million barcodes under 768 MiB (805 MB), the peak fell from 888 MB to 838, and the cores used rose from 1.78 to 2.29. That run allowed 192 MiB.

## Marrow within 1 GiB

The 600 views ran for five minutes at 50,000 scans a second under `--memory 1GiB`, up to 16 million scans, with right answers. `serve` had a p99 of 106 ms and peaked at 1,072 MiB. Twelve nodes had a p99 of 108 ms.

## What is not solved

- The budget is kept by watching the process, and no account is charged before it allocates. More workers can allocate more between two looks.
  The margin under 512 MiB is thin: one of six further runs, in which every block was always given back, reached 564 MiB.
- Filters still grow with the rows held. Where they leave too little for the pages in use, the engine now gives up speed to keep its budget, and it may fall behind.
  The run with 125 million barcodes has not been repeated.
