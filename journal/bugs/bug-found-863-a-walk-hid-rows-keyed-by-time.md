# A window that was partitioned by the event time kept rows that had gone

**How it showed.** Seed 29 of the oracle: `lag` per event time, under a `SESSION` window, kept both versions of a changed row. No release had the fault.

**Cause.** A walk asks whether a packed row has expired only in a page that has some expired row. It read the time from the page, but a key of one word is kept in the rank alone. So every row of such a page seemed to date from 1970, and its retraction found nothing to retract.

**Wrong guesses.** The join's departures, a derived node, and the backfill. The first two small cases passed, since the fault needs a row to expire from a page at one time, and another row of that page to change at a later one.

**Fix.** The walk reads the time through `StateFormat::value`, as marks do.

**Test.** That seed, and the last query of `oracle/derived.rs`.

**Cost.** None measured.
