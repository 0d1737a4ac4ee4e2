# One row stopped a PostgreSQL source and its snapshots

**How it showed.** A `json` value of 700 numbers like `1e100000`, or a byte of WIN1252 that has no equivalent in UTF-8,
made every attempt fail.

**Cause.** The first exhausted the memory that its whole piece of rows could expand to. The second is an error in the
server, which ends the stream or the copy.

**Fix.** A piece that expands too far is halved, until the row is alone and is set aside. Rows are taken in the
database's own encoding, and converted here by a table of characters that the server gives
(`crates/connectors/src/postgres/source/encoding.rs`).

**Test.** `a_row_whose_numbers_expand_too_far_is_set_aside_alone` and
`a_character_that_has_no_equivalent_in_utf_8_sets_only_its_row_aside` in `testing/program/cluster/postgres/sources.rs`.

**Cost.** A source of a database in another encoding runs one block of PL/pgSQL when it starts, and converts text on the
gateway.
