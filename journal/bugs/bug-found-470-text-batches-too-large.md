# A CSV or NDJSON file could no longer be loaded under a small budget

**How it showed.** Under `--memory 256MiB`, `deltaflow load` of a CSV file of `int[]` values got 413 and loaded nothing, and so did one of 150 short text columns. Both loaded under 1 GiB.
Short NDJSON rows for a table of 200 columns loaded under no budget.

**Cause.** A batch of text has at most 8 MiB, but it can decode to more than [found-352](bug-found-352-batches-ignored-the-budget.md) and the limit on cells allow. Only Parquet batches were divided.

**Fix.** A batch of text that gets 413 is sent in the parts of [found-394](bug-found-394-very-wide-parquet-rows.md), each with the file's header.

**Test.** `a_load_in_parts_carries_on_after_the_receipts_of_its_earlier_parts_are_forgotten` and `a_batch_whose_first_parts_are_refused_is_loaded_once` in `testing/program/api/commands.rs`.

**Cost.** The costs of found-390 and found-394 now apply to text too. A batch that was edited after it was loaded is sent again in parts before the command reports the conflict.

**Review.** CSV with a byte order mark, quoted line ends, CRLF or bare CR, blank lines and no final line end was loaded in parts and sent again, and each row was there once.
The other trials are listed with found-394.
