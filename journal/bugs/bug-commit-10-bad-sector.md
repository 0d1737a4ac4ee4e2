# A bad sector was taken for a torn tail

**How it showed.** After a power cut, one bad sector among `serve`'s recent ticks made it drop all the later ones, with 55 of
60 acknowledged batches.

**Cause.** A good record was looked for only where the bad record's length pointed, and only with the next index. A sector
holds several ticks.

**Fix.** Every later offset of the file is searched for a record with the checksum of any later index. If there is one, the
server refuses to start and changes nothing. For damage that reaches to the very last tick, see [found-153](bug-found-153-damaged-last-ticks.md).

**Test.** `a_bad_sector_among_the_ticks_is_reported_although_the_count_was_lost` in `crates/log/src/tests/local.rs`.

**Cost.** None.
