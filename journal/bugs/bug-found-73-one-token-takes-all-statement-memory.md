# One token could take all of a gateway's memory for statements

**How it showed.** A `LOGIN` role with no grants prepared a few statements and kept them. An administrator's `INSERT` of
500 rows was then refused as too large, as was every transaction of more than 16 statements.

**Cause.** All clients shared one limit, and a role's `MEMORY LIMIT` allows far more than that for text that is dense
with punctuation. Short statements were not limited at all.

**Fix.** A limited token may take only as much as it leaves free. Beyond that, its short statements have a sixteenth of
the limit, so that it can still end its transactions.

**Test.** `one_token_leaves_room_for_long_statements_however_it_divides_its_own` in
`crates/gateway/src/statement_memory.rs`.

**Cost.** A limited token's statements may take at most a quarter of `--memory`, where they could take half.
