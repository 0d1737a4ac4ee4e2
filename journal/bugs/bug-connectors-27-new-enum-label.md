# A running source refused a label that had been added here

**How it showed.** Rows with the new label were set aside until the source restarted.

**Cause.** A stream read its tables' definitions only when it began.

**Fix.** Before each commit the stream compares them with those at the head of the log, and begins again if one differs.

**Test.** `a_source_follows_what_is_altered_here` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** One read of the log's head for each commit.
