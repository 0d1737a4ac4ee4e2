# A query failed if its view was dropped and created again in one transaction

**Found by** a reading of the code (a model).

**How it showed.** 13 of about 3,700 statements beside such transactions got `42P01` or `55000`, although the view existed at every time.

**Cause.** A read was made again only if the view had a successor, which one that is dropped has not.

**Fix.** It is made again after any drop, and binding then says whether its names still exist.

**Test.** `a_read_that_waits_for_a_view_is_answered_by_the_one_that_is_created_in_its_place` and `a_query_that_races_a_view_being_dropped_and_created_again_is_answered` in `testing/engine/tests/writes/definition_races.rs`. Both fail without the fix.
