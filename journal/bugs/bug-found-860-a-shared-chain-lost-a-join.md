# A shared chain of joins left out a table that was joined through a dimension

**How it showed.** Three views joined a stream with two dimensions, and one dimension with a further small table by `EXISTS`. They shared a chain, and counted rows that the further table should have excluded. One such view alone was right. No release had the fault.

**Cause.** The planner merges a small table into the small dimension that looks it up. The chain took each link's rows from the star's probes, which are made before any merge. So the link looked like a plain table, and the merged join, with its condition, was in no part of the plan.

**Fix.** A link's rows are those that were probed for the relation that the input has now. A merged input has none, or has a join, so its star is no chain.

**Test.** `a_shared_chain_keeps_the_joins_of_its_dimensions` in the oracle, with an inner, a semi and an anti join.

**Cost.** Stars with a merged dimension share no chain.
