# A data frame that had stopped between its parts was later acknowledged as whole (partly open)

**How it showed.** `insert_frame` raised at the 58th part of a batch. The program went on with other batches for 80 s, and then sent the frame again under its sequence.
It got a receipt with `is_forgotten`, and the table had 8,906 of the 20,000 rows.

**Cause.** The first part takes the batch's own sequence ([found-471](bug-found-471-frames-too-large.md)). After 64 later batches and a minute, the engine recalls only that this sequence was applied,
and not whether by the batch or by a part. `deltaflow load` is safe, because it never goes past an unfinished batch.

**Fix.** On that answer the client sends a batch of no rows under the second part's sequence. If that has been used, the batch was divided, and the client sends the other parts again.

**Test.** The last cases of `testing/program/drivers/producer.py`. The case above now ends with 20,000 rows.

**Cost.** A frame's batch whose receipt is forgotten takes one more request, and if it was divided, two for each part.

**What is still open.** The attempt fails if the second part was never applied, because the call stopped there or because one of the first two parts was wholly late.
The engine then holds just what it would for a whole batch, and sending the other parts would repeat the rows of every batch that was whole. A cure needs the engine to record a division together with the first part,
which changes the log's format, or the client to refuse every later batch, even after a malformed row.
`testing/known_issues/found/found-493-frame-that-stops-after-its-first-part.py` shows this.
