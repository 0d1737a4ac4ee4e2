# The Python client cannot insert some data frames under a small budget

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, `insert_frame` got 413 for 10,000 vectors of 384 floats, for a categorical column of long strings, and for 19 columns of floats that the table has as `numeric`.
Each frame had under 16 MiB, and each was inserted under 1 GiB. The call raises, and nothing of the refused batch is applied.

**Cause.** The client sizes its batches by their Arrow buffers, and these decode to more than [a small budget allows](bug-found-352-batches-ignored-the-budget.md).

**The attempt.** A batch that got 413 was sent in parts, with the sequences of [found-394](bug-found-394-very-wide-parquet-rows.md). That inserted all three frames.
But an independent review found that it [kept out rows](bug-found-491-late-part-of-a-frame.md) and could [lose them in silence](bug-found-493-unfinished-frame-is-acknowledged.md), and the loss could not be mended in the client.
A clear refusal is the lesser bug, so the attempt was undone, and was never released.

Smaller batches throughout would give a frame other sequences than the released client gives it. A program that sent it again after an upgrade could then repeat rows.

**Test.** `testing/known_issues/found/found-471-frame-that-decodes-to-too-much.py` is expected to fail.
