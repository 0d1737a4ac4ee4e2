# A scanner's unread responses exhausted a gateway's memory

**How it showed.** A scanner sent batches of 100,000 malformed rows on 40 connections, and read no response. A server with `--memory 512MiB` took 1,860 MiB.
This is a sibling of [access-08](bug-access-08-scanner-exhausts-memory.md).

**Cause.** A response lists every refused row, which took 46 MB here, and nothing counted it.

**Fix.** A long response counts against the token's share of the input buffer until it has been sent. It cannot be refused, since the batch may have been applied,
so it may overdraw the buffer. A batch with many malformed rows reserves room for their list before anything is applied.

**Test.** `unread_lists_of_refused_rows_count_against_a_tokens_share_of_the_input_buffer` in `testing/program/api/intruders.rs`.

**Cost.** A client that leaves long responses unread gets 429 for its next batches.

**Review.** The same attack with `?on_error=skip`, where the batches are applied, took 258 MiB of 512, and another token's batch was accepted meanwhile.
