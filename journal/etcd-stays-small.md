# etcd filled up, and stayed full

**Problem.** With 16 Kafka sources of 128 partitions, a tick took 59 kB and etcd grew by 0.8 MiB a second. At its quota etcd raises an alarm that refuses every write. The alarm is replicated, and outlasts a compaction and a restart, so input never resumed.

**Three causes.**

- etcd's own compaction runs every five minutes, however fast it grows.
- Ticks left etcd only when the log was trimmed, which a rebuild can put off for two hours. No compaction helps with those, since they are current keys.
- Nothing shrank the file or withdrew the alarm.

**Options for the size of a tick.**

| option | why, or why not |
| --- | --- |
| Record only the partitions that have moved | It does not help a busy topic, where all have. Each kind of source would need its own form, and a reader that starts at a tick would need the earlier ones. |
| Keep only a hash in etcd | A witness that catches up from etcd needs the tick itself. |
| Compress a tick of over 2 kB as a whole | It serves every source and the witnesses' ledgers too, and finds what the sources of one tick have in common. It was chosen. |

**Options for the ticks that etcd holds.** Removing each tick once it stands would keep etcd smallest. But etcd's copy is what brings the log back if the witnesses return with old disks, or if one is declared lost while another lags. So the copy is kept up to 256 MiB, which is hours of usual ticks, and is cut to the last 64 only beyond that or at an alarm.

**Choice.** Each sequencer looks at etcd's size once a second. It compacts after every 8 MiB of growth, which replaces etcd's timer. At an alarm it trims, compacts, defragments and disarms. It defragments only the members that answer within a second, since a paused one kept input waiting for a minute. An etcd that the operator runs is left alone, since a compaction drops the history of other programs' keys too.

**Test.** `the_log_goes_on_after_etcd_has_reached_its_quota_and_the_witnesses_keep_every_tick` fills a real etcd to its quota twice.
