# A replicated parent lacked the rows of the tables that inherit from it

**How it showed.** A view of `invoices` lacked the rows of `invoices_2026 INHERITS (invoices)`, while the source was running and had refused nothing.

**Cause.** PostgreSQL publishes each table's own rows, and the source gave the parent's the parent's name.

**Fix.** The parent's own rows go to `NAME_only`, and `NAME` is a plain view of it and its descendants (`crates/connectors/src/postgres/source/inheritance.rs`).
Copying the children's rows into the parent was rejected: keys are not unique among them, and a delete gives only the key, so the parent would need a column that PostgreSQL's lacks.
The source stops if a descendant is not published, or if the parent is a table here already. `inherited_rows = 'omit'` asks for the former behaviour.

**Tests.** `testing/program/cluster/postgres/meaning.rs`.
