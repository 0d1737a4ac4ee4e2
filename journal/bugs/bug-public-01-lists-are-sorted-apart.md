# The lists of one group were sorted apart

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `array_agg(parcel), array_agg(postcode)` gave parcels other parcels' postcodes.

**Cause.** Each list broke its ties by its own value.

**Fix.** Lists with the same order break ties by all their values. Each stores the first 31 bytes of each value's key and one digest, since whole keys could have pushed a list over its 16 MiB.

**Test.** `the_lists_of_a_group_pair_up_as_its_rows_do` in `testing/engine/tests/writes/values.rs`.
