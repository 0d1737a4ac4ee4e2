# Replicated columns of other types were compared as text

**How it showed.** `urgency >= 'high'` on a replicated enum selected `low` and not `critical`. `citext`, `inet`, ranges, `interval day` and domains over domains had the same fault.

**Cause.** A source gave `text` to every column whose type it could not bind.

**Fix.** The source creates enums and follows their labels, sees through domains and arrays, and drops a modifier that it cannot bind (`crates/connectors/src/postgres/source/types.rs`).
It keeps as text only a short list of types that PostgreSQL does not sort, or sorts as text. For any other it stops, unless the user has declared the column.
Leaving such a column out would also be safe, but is impossible for a key and makes `SELECT *` differ without a word.

A column that names objects may not identify a row even as text: after a rename, a delete gives the new name, and the row would stay for ever.

A text column that an earlier release created cannot be told from one that a user declared, and to change its type would break the views that use it as text.
So such a source stops once and lists the columns, and `RESNAPSHOT` confirms them (`text_columns.rs`). Its tables stay readable, since stored data must open whole.

**Left.** Deterministic collations are not followed, as nowhere else here.

**Tests.** `testing/program/cluster/postgres/meaning.rs`.
