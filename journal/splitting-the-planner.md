# The log depended on the planner

**Problem.** One crate held the planner, the plan's data types and the catalog with its roles, tokens and connectors. The log
stores catalog changes and partitions table rows among shards, so `log` and `quorum` depended on that whole crate.

**How we knew.** A review of the crate graph pointed it out. The imports of `log` and `quorum` named only the catalog's types,
`Sharding` and `Place`, and nothing that plans.

**Options.** This is a question of structure, and nothing was measured.

| option | what it costs |
| --- | --- |
| Move only the catalog out | It does not compile. The catalog stores relations, recorded choices and ad-hoc queries' graphs, and the planner reads the catalog. |
| Store those plans as opaque bytes | The stored format changes. The catalog also rewrites relations when a view is renewed or a table gains a column. |
| Put the plan types in the catalog's crate | Operators and routes, which have nothing to do with names or roles, would live beside them. |
| Put the plan types in a crate below the catalog | One more crate, and some methods become public. |

**Choice.** The last. `crates/ir` holds relations, nodes, graphs, routes, the sharding and recorded choices as plain data.
`crates/catalog` builds on it, and `crates/plan` on both. Routing table rows is in `ir`, because the log and the workers must
agree on it. Whatever derives facts or makes a decision stays in `plan`, so three methods became functions there:
`shard_graph`, `rescaling_routes` and `aggregate_over_frame`.
