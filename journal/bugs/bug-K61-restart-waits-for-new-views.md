# A restart waits while costly views keep being created

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** It says which worker is still computing views. A rolling update of several shards to another state version never becomes ready.

**Cause.** Such a replica could not take over, and the check says so truly. Workers of two state versions cannot exchange rows.

**Test.** `crates/cluster/src/replica/takeover_tests.rs`.

**What was weighed.** Leaving new views out of the check would let a restart stop them. Holding back definitions during a restart, and a standby pool in the Helm chart, would be new features. `cluster upgrade` handles the second case.
