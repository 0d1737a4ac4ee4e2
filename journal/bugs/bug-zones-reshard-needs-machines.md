# The manual's way to spread workers over zones was refused

**Found by** a reading of the manual (a model).

**How it showed.** `cluster reshard --zone ...` asked for `--worker-machines`.

**Cause.** New workers went beside the old by default, and those were all in one zone.

**Fix.** In that case they go to all the zones' machines.

**Test.** `workers_in_one_zone_are_replaced_before_a_cluster_gains_zones` in `crates/launcher/src/zones/tests.rs`.
