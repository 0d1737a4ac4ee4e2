# A file whose every row was read differently was loaded twice

**Who found it.** The tester of the connectors (a model).

**How it showed.** 40,000 rows repeated after a move into a partition, or with a new `--null`.

**Cause.** Every trace was a hash of whole decoded rows, and a `numeric` was hashed with its scale.

**Fix.** `load` asks if a file begins with all the bytes of an older one, unless they are in two partitions of one kind. Values are hashed in their canonical form. A digest for each column was rejected, since unrelated files often count their ids alike.

**Test.** `a_file_is_known_although_every_row_of_it_is_read_differently` in `testing/program/api/reloads.rs`.
