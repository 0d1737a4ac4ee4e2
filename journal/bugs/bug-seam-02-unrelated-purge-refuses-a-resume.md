# A purge of another table keeps a subscriber from resuming across a replacement

**This bug is open.** It is a case of [K77](bug-K77-history-of-a-replaced-view.md).

**Found by** a tester of the fixes (a model).

**How it showed.** The subscriber gets 410, as it did before that fix.

**Cause.** A gateway drops every kept history at any purge, so that none can hold purged rows.

**What is left to try.** It could note which tables each former view read.

**Test.** `seam-02`, which is expected to fail.
