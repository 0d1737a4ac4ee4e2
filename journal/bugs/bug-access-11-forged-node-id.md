# A constant could pass for a table by its hash

**How it showed.** A token with no grant on a table read its rows, by a query of constants that took 0.3 s to craft. Aimed at a
table that was created later, the same constant ended the process, and again at every start.

**Cause.** Nodes and relations are taken to be equal if their hashes are, and the hash was XXH3, which can be inverted. The check
of rights, the matching of live queries and a Kafka sink's set of keys trusted the same hash.

**Fix.** All of them use the first 128 bits of SHA-256 (`crates/ir/src/digest.rs`). The choices that 0.1.0 recorded name shapes
and nodes by the old hash, so the planner also looks for that hash in them. There a collision can only change how much a plan
shares. An ad-hoc query that another release has put in the log gets its ids anew. Backfill slices of unknown nodes were ignored
already.

**Test.** `a_constant_cannot_pass_for_a_table_by_its_hash` in `testing/program/api/intruders.rs`, and
`views_go_on_sharing_the_nodes_that_their_choices_name_by_legacy_ids` in `testing/crates/plan/plans/releases.rs`.

**Cost.** Every node has a new id, so views are computed again after the upgrade. Planning hashes more slowly. A view that is
created after the upgrade is not parameterized together with older views of its shape.

**Review.** The forged constant was used in a role's own view, a join, a union and a query over the PostgreSQL protocol, and was aimed at tables that were created later. No hidden row showed, also after a restart. Nor did one show through a granted table with the same columns, or after the two had exchanged names. Forty-eight live queries that differed only by similar constants, such as `1.0` and `1.00`, each kept their own answer.
