# `deltaflow verify` could not name a view in a schema

**How it showed.** `deltaflow verify ops.busy` said that the view did not exist.

**Cause.** The whole name was quoted as one identifier.

**Fix.** The schema and the name are quoted apart.

**Test.** `a_view_in_another_schema_is_verified` in `testing/program/api/commands.rs`.

**Cost.** None.
