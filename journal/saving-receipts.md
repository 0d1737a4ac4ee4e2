# Receipts for 39,000 producers, without saving them all every ten seconds

**Problem.** We owe each producer its 64 latest receipts, and all of the last minute's. With 39,000 producers sending once a
second that is 2.5 million, and every fold wrote them all: one blob of some 60 MB to three stores, whose disks also carry the
segments that live rows are waiting for. The rows of those ten seconds take 36 MB.

**Options**, by arithmetic for that load, at 24 bytes a receipt.

| option | written a fold | largest blob | read at a start | what it costs |
| --- | --- | --- | --- | --- |
| all of them, each time | 60 MB | 60 MB | 60 MB | also when nobody is sending, for a week |
| the new ones, and all of them once the new outweigh the old | 19 MB | 60 MB | up to 120 MB | the same stall, once a minute |
| the new ones, and a sixteenth of the producers whole | 13 MB | 13 MB | 210 MB | 4 MB a fold for a single busy producer |
| **the new ones, and what is left of the oldest** | 10 MB | 10 MB | about 90 MB | counting what is left |

**Choice.** The last. A receipt is young or it is forgotten, unless its producer has gone quiet, so this is a generational
collector. Each fold adds a layer with the receipts since the fold before, and the oldest layers are merged once three
quarters of what they hold has been forgotten. The test `a_fold_saves_the_new_receipts_and_a_restart_finds_them_all` bounds the
bytes written for each receipt.

**A trap.** A producer is forgotten after an idle week, which used to happen whenever a sequencer tidied. A layer can bring such
a producer back, and then one sequencer would admit a sequence that another knew as applied. So being forgotten now follows from
the time alone, and a producer carries its first stamp, so that two bearers of one name are never joined.

**Limit.** Producers that send seldom keep their receipts for hours. Their layers are merged when there are 32, which writes
them all once in five minutes.
