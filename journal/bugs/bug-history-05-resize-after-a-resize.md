# A resize straight after another never finished

**Found by** the tester of recorded histories (a model).

**How it showed.** Every running node ignored the second resize, for good.

**Cause.** A node held each file to the rule for one edit, against the last file that it had accepted. It also judged a file only once for each time of modification.

**Fix.** A node requires only what no series of edits can change: the first worker of each shard, and its own address. It judges a refused file again. It follows the list of sequencers too, and its clients of workers are kept by name as well as by address.

**Test.** `a_node_adopts_its_file_whichever_edits_it_missed_or_says_that_it_does_not` in `testing/program/cluster/recovery.rs`.
