# A late part of a data frame kept out the rows after it

**How it showed.** A frame of 20,000 rows went in parts, and its first 400 rows were too late. `insert_frame` raised `too_late` and inserted nothing, however often it was called.
With 600 late rows in the middle, it inserted only the 5,000 before them. A batch that is sent whole leaves out just its late rows.

**Cause.** It came with the attempt to fix [found-471](bug-found-471-frames-too-large.md). A gateway answers 422 if every row of a request is refused, and the client passed that on for a part as it would for a batch.

**Fix.** That attempt was undone, because of [found-493](bug-found-493-unfinished-frame-is-acknowledged.md). The client divides no batch that it has numbered.

**Test.** The last case of `testing/program/drivers/producer.py`.

**Cost.** found-471 is open again.
