# One token's batch could pass for another's load into a later table

**How it showed.** It was found by reading. A token that knew a file could send it before a `TRUNCATE`, under the
producer name that `deltaflow load` would use afterwards. That load would be told that its rows were there already.

**Cause.** The loads of all tokens share their sequences, and a receipt counted if its table had the same name.

**Fix.** Another owner's receipt counts only if it is for the very same table. Otherwise the batch is refused, and
`deltaflow load` says to add `--again`.

**Test.** `another_owners_load_into_a_former_table_of_the_same_name_does_not_pass_for_this_one` in
`crates/log/src/tests/resends.rs`.

**Cost.** None.
