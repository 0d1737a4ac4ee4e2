# A lookup picked two different latest rows

**How it showed.** With an index, "the latest scan of parcel 7" was two different rows within one query.

**Cause.** Each mention of the table became an input of its own, so the copies of the ranking no longer looked alike.

**Fix.** That of [views-13](bug-views-13-one-row-takes-two-places.md): ties are broken by the same columns in every copy.

**Test.** "A lookup probes the table once for each mention" in `testing/engine/stories/ties.story`.

**Cost.** See [views-13](bug-views-13-one-row-takes-two-places.md).
