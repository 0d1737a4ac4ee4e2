# The Python client cannot insert some data frames under a small budget

This is K63. The third attempt fixed it.

**How it showed.** Under `--memory 256MiB`, `insert_frame` got 413 for 10,000 vectors of 384 floats, for a categorical column of long strings, and for 19 columns of floats that the table has as `numeric`.
Each frame had under 16 MiB, and each was inserted under 1 GiB. The call raises, and nothing of the refused batch is applied.

**Cause.** The client sizes its batches by their Arrow buffers, and these decode to more than [a small budget allows](bug-found-352-batches-ignored-the-budget.md).

**The attempt.** A batch that got 413 was sent in parts, with the sequences of [found-394](bug-found-394-very-wide-parquet-rows.md). That inserted all three frames.
But an independent review found that it [kept out rows](bug-found-491-late-part-of-a-frame.md) and could [lose them in silence](bug-found-493-unfinished-frame-is-acknowledged.md), and the loss could not be mended in the client.
A clear refusal is the lesser bug, so the attempt was undone, and was never released.

Smaller batches throughout would give a frame other sequences than the released client gives it. A program that sent it again after an upgrade could then repeat rows.

**The second attempt.** The gateway was given the limits on decoding that it has under 1 GiB, so that the batch could stay whole. Under 256 MiB it then took the vectors and a categorical column.
But one client that inserted the frame of vectors eight times, a second apart, took a development build to 308 MiB, where 281 MiB are allowed. It passed that limit at the third frame.
That brings back found-352 for every client, so it was undone too. Nor could any limit be enough, since a categorical column of a few kilobytes can decode to gigabytes.

**Why it seemed that no client could divide a batch safely.** A released client sends the batch whole under its sequence, and may do so at any time and at a gateway of any budget. Suppose that another client has applied only some of its rows.

- If that client left the sequence unused, a gateway with more memory applies the whole batch, and those rows are repeated.
- If it used the sequence, the engine forgets after 64 batches and a minute what it was used for. The released client then gets `already_applied` and reports success, and the other rows are lost.

A trial confirmed that the answer is then the same after a part as after the whole batch. So the rows must be applied in one step with the sequence, or the engine must remember that a sequence is unfinished.
The first needs the memory that the budget lacks, or batches that are staged in the log. Staging and remembering would each change the commit protocol or a stored format.

**Fix.** A named producer no longer takes `already_applied` for success, which removes the second danger. So a batch that is too large has its sequence used up by a mark, and its halves take the next sequences.
A run that sends the frame again finds the mark, at a gateway of any budget, and divides the batch alike.

**Test.** `a_frame_that_decodes_to_too_much_is_divided_and_applied_once` in `testing/program/drivers/values.py`.
