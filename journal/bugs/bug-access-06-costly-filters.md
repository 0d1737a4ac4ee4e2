# A read's filters could freeze a gateway

**How it showed.** Sixteen reads with `where.n=in.9e131071,...` kept a gateway from answering anyone for minutes.

**Cause.** The values were parsed on the async threads, with no quota, and each took 24 ms.

**Fix.** Filters are decoded like other input: within a quota, and off the async threads unless they are cheap.

**Test.** `filters_are_parsed_within_a_quota` in `testing/program/api/intruders.rs`, and the fault `hostile-tokens`.

**Cost.** Filters that are too costly for their size get status 413.

**Review.** Sixteen reads at a time had costly numbers in a table's filter, an array, `jsonb`, a column of fixed scale, 3,000 filters or a subscription's parameter, or had 30,000 values for a `char(1024)`. All were refused, and `/healthz` answered within about 10 ms throughout.
