# Tools' queries of the catalog were refused as too complex

**Found by** the test of other people's tools.

**How it showed.** pgcli's query for foreign keys and TypeORM's for columns got 54001, and `drizzle-kit pull` failed.

**Cause.** The budget for planning, 60 million units and a little for each byte of text, did not pay for two things that the engine adds to a query.
- [Errors that travel with their rows](../errors-that-travel-with-their-rows.md). Lowering pgcli's query takes 32 to 48 million units without them, and 64 to 128 million with them.
- The system catalog's views, functions and rows. No error travels in TypeORM's query, whose cost grows with the catalog. We did not find which change since d3a58c7e took it over the limit.
  That release refused it too with 13 tables of four columns.

**Fix.** Each of the two adds 120 million units to the budget. So a statement that has both may plan for five times as long before it is refused. This was not timed.

That left TypeORM's query refused from 200 tables on. The catalog's rows are constants of the query, which each pass copies and which lowering copied for each use, while no text paid for them. Now a constant is lowered once, and each
value adds to the budget what a written one does. The query passes with 2,000 tables.

We did not fall back to the plan without travelling errors. Replicas must agree on a plan, and units depend on what a thread has cached. The size of the rewritten query does not predict
its cost either: one of 3,202 terms took over 32 million units, and one of 7,016 under 4 million. A fallback would also bring back the errors of excluded rows.

**Tests.** `two_ordered_arrays_that_are_unnested_side_by_side_are_planned` and `a_query_that_calls_many_functions_of_the_system_catalog_is_planned` in `testing/crates/plan/plans/growth.rs`.
