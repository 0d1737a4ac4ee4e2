# The catalog misnamed the indexes and enums of a schema

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** SQLAlchemy and Alembic misread both, and an index stayed behind at `SET SCHEMA`.

**Cause.** An index was listed by its full name, every type was visible, and a move left indexes alone.

**Fix.** The catalog lists the last part and asks the search path. `SET SCHEMA` has edits that move the indexes, so earlier logs replay as before.

**Test.** `indexes_and_enums_are_named_within_their_schemas`, in `testing/engine/tests/writes/catalog_names.rs`.
