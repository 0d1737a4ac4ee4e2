# A scanner's token exhausted a gateway's memory with batches that were refused

**How it showed.** A CSV header of 64 MiB, or a JSON array of that size, took a gateway to several times its budget.

**Cause.** The error for an unknown column quoted the whole name, and an array was split into its elements before the
size of its row was checked.

**Fix.** Messages quote at most 300 bytes of a name or a value. An array whose text is too long for any row is refused
unread.

**Test.** `a_huge_name_is_not_quoted_whole_and_a_huge_array_is_not_split`, in `crates/codec/src/decode/tests.rs`.

**Cost.** None.

**Review.** Twelve kinds of malformed body of 30 MB were sent, three at a time, under `--memory 512MiB`. They had huge or repeated keys, millions of columns or fields, arrays and `jsonb` in CSV, or 100,000 bad rows. All were refused, and the peak was 196 MiB.
