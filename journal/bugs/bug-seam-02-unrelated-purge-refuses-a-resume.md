# A purge of another table kept a subscriber from resuming across a replacement

It is a case of [K77](bug-K77-history-of-a-replaced-view.md).

**Found by** a tester of the fixes (a model).

**How it showed.** The subscriber got 410, as it did before that fix.

**Cause.** A gateway dropped every kept history at any purge, so that none could hold purged rows.

**Fix.** A history notes the tables that its view read. It outlasts an ordinary purge of another table, unless that table is younger, and so may have replaced one of those. `PURGE IN PLACE` and `PURGE REBUILD` still end every history.

**Test.** `a_purge_of_another_table_keeps_nobody_from_resuming_across_a_replacement` in `testing/program/api/replaced_views.rs`, which fails without the fix. The original script says OK.
