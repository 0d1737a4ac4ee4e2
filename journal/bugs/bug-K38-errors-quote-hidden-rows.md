# A row's error quotes values that its reader may not see

**Who found it.** The manual listed it.

**How it showed.** A role that could read a view got `invalid input syntax for type integer: "Ada"`, from a table on which it had no grant.

**Cause.** Every reader of a view got the same text.

**Fix.** A role gets the code and only words from a fixed list, unless it may read every table behind the view. Subscriptions to views always do, since a grant between an error and its retraction would leave the two unequal.

**Test.** `a_rows_error_tells_a_role_no_value_of_a_table_that_it_cannot_read` in `testing/program/api/disclosure.rs`.

**What remains.** Names are one space, so a role can learn that one is taken. A signed page can tell that its query is broken, and can read from a minute before its signing. Its token is in the URL, as `EventSource` requires, and cannot be revoked alone.

Neither of the first two can be hidden. Whatever its words, a statement that fails only for a taken name tells that it is taken, and a space of names for each role is a missing feature. A page whose shared query is broken must not be told that its rows are right.
