# A keyed sink delivered a view that a row had broken

**How it showed.** Once the view had forgotten the time before the bad row, the sink resumed, and sent totals that left
that row out.

**Cause.** `resume` compared the checksum of the rows, and ignored the errors.

**Fix.** A sink does not resume from a time at which the view has an error.

**Test.** `a_keyed_sink_does_not_resume_from_a_broken_view_whose_other_rows_are_those_of_the_topic` in
`testing/program/cluster/kafka/sinks.rs`.

**Cost.** None.
