# 39,000 producers and 2,000 dashboards

**Problem.** Each scanner has its own connection and sends ten rows a second, and each dashboard watches ten views. No live row
may be a second old. A process here may hold 20,000 open files, so this takes several gateways, and several processes of load.

**Result.** Seven 8-core VMs: two workers of 7 threads, four gateways that each share a VM with a quarter of the load, and one
for etcd, the stores and the sequencers. Each lane ran `deltaflow bench --http GATEWAY --lane I/4 --start-at TIME --rate 400000
--producers 39000 --requests 40000 --dashboards 2000`, just before commit 2e0a1c9. One run each, answers right.

| run | live p50, ms | p99 | worst | dashboards' worst |
| --- | --- | --- | --- | --- |
| 75 s | 115 | 214 | 475 | 440 |
| 95 s; the leading sequencer killed, a store emptied, each etcd member paused | 119 | 244 | 504 | 500 |
| 40 s with `--trucks 50`, whose slowest backlog took 7.2 s | 145 | 335 | 484 | 447 |

The workers took 7.5 cores, the gateways 4.3 and the log 1.2. The killed sequencer was back in 1.7 s, with 2.5 million
[receipts](saving-receipts.md), and the store in 4.1 s.

**Worse runs.** With all of it and the load on one machine of 32 shared cores, it missed at first. Commit 13ed5d4 had a p50 of 2.4 s and a
worst of 9.6 s, and 2e0a1c9 had 666 ms and 1,576, with the machine 84% busy, counting 11% that its host took. There the gateways
took 6 cores and the load 5.7. A run of 15 s on another such machine, with 6 threads a worker, had 363 ms and 892. Once large merges
were [out of the ticks](where-a-row-waits.md), and with a quieter host, 79182f6 had 119 ms and 447. Nothing had been done to make the gateways faster.

**Where a gateway's time goes.** A small request costs 50 to 80 microseconds, and no part stands out: a sixth for Arrow, an
eighth each for the socket's write and the allocator, and the rest in hyper, axum and the scheduler, mostly missing the cache,
since each connection is touched once a second. For dashboards, over a third is the write to each socket at each tick. An HTTP
server of our own might save a third of it all, and we didn't write one. JSON lines took 1,390 ns a row from socket to segment, and take
1,045 now that a line with the same names as the last isn't matched to the columns again. CSV takes 800.

**When connections run out.** Clients used to be able to take every file that a node may open, after which it could neither
write a segment nor dial a store.

| option | what it costs |
| --- | --- |
| stop accepting at a limit | those who come later wait for as long as the others stay, which is for ever |
| close the connection that has been idle longest | races with its next request, which the client must then resend |
| **stop at a limit, and near it answer with `Connection: close`** | those clients connect again for each batch |

A request holds its connection for about a tick, so the last eighth of 19,000 connections can serve some 35,000 requests a
second, by arithmetic. A test sends 600 batches at once to a server that may open 256 files.
