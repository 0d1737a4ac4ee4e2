# The stores of a lost zone could not be replaced

**Found by** the tester who followed up leads (a model).

**How it showed.** `replace-store --lost` waited for ever for the other lost store.

**Cause.** A layout needed an answer from all its stores, and could retire only one. `set-zones`, which must name the new machines first, also waited for the lost stores.

**Fix.** Old stores of one zone may be silent, and may be retired together, since no blob has two copies there. While another store of the zone is down, the command ends once the layout is in force, and says that files still have two copies. `set-zones` waits for nothing if no node changes its zone. A change that the log could never take up is refused before the file is written.

**Test.** `both_stores_of_a_lost_zone_are_replaced_on_a_new_machine` in `testing/program/cluster/recovery.rs`, and `the_stores_of_a_lost_zone_can_be_given_up_one_by_one_or_together` in the target `quorum`.
