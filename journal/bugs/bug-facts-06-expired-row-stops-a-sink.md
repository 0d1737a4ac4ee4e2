# A row that had expired still stopped a sink into a table

**How it showed.** A row broke a `CHECK` of the table of a sink with `deletes = 'ignore'`, and expired. The sink went on failing and wrote no later row.

**Cause.** The sink computed from the log what it had missed, and met that row again.

**Fix.** It [passes over such a row](../what-a-sink-has-missed.md), and records that it has.

**Tests.** The last two in `testing/program/api/kept_facts.rs`.
