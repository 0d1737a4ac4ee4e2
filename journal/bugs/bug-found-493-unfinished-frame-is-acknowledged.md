# A data frame that had stopped between its parts was later acknowledged as whole

**How it showed.** `insert_frame` raised at the 58th part of a batch. The program went on with other batches for 80 s, and then sent the frame again under its sequence.
It got a receipt with `is_forgotten`, and the table had 8,906 of the 20,000 rows.

**Cause.** It came with the attempt to fix [found-471](bug-found-471-frames-too-large.md), in which the first part took the batch's own sequence. After 64 later batches and a minute, the engine recalls only that this sequence was applied,
and not whether by the batch or by a part. `deltaflow load` is safe, because it never goes past an unfinished batch.

**A first fix was not enough.** The client asked whether the second part's sequence had been used, and if so sent the other parts again. But if the call had stopped at the second part, the engine held just what it would for a whole batch.

**Fix.** The attempt was undone. A batch is applied whole or not at all, as before.

**Test.** The last case of `testing/program/drivers/producer.py`.

**Cost.** found-471 is open again.
