# A purge did not reach rows that had left a sink's view

**How it showed.** A scan expired, and its status stayed in the sink's table. A purge of that parcel's scans left the status there. So did any purge while the view was suspended.

**Cause.** The purge found its keys only by asking which rows the view would lose.

**Fix.** It also [traces the table's columns](../purging-facts.md) to the purged table's.

**Tests.** Those of purges in `testing/program/api/kept_facts.rs`.
