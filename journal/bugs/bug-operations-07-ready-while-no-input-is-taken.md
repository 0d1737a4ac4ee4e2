# `/readyz` succeeded while every batch was refused

**How it showed.** With the disk of `serve` full, or with one store full and another dead, every batch got 503 and `/readyz` gave 200.

**Cause.** The check only read the log.

**Fix.** The trial write of [cluster-09](bug-cluster-09-ready-without-a-sequencer.md) fails as a batch does. All gateways then fail together, and a load balancer that dropped them all would
stop reads, and the `DROP` that frees the disk. So `/readyz?fail_open=true` also succeeds while the gateway can read and no other is ready, and the Helm chart asks that.
For the same reason `serve` finishes starting on a full disk, and a gateway counts as caught up although the log's disks are full.

**Test.** `a_full_disk_refuses_input_loses_nothing_and_recovers` in `crates/log/src/tests/local.rs`, and the test of `/readyz` that cluster-09 names.

**Cost.** A load balancer that asks plain `/readyz` and does not fail open by itself must be given the new option. Gateways ask each other the new question `Ready`, to which one of 0.1.0 gives no answer.
