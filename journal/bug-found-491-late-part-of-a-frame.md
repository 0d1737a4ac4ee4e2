# A late part of a data frame kept out the rows after it

**How it showed.** A frame of 20,000 rows went in parts, and its first 400 rows were too late. `insert_frame` raised `too_late` and inserted nothing, however often it was called.
With 600 late rows in the middle, it inserted only the 5,000 before them. A batch that is sent whole leaves out just its late rows.

**Cause.** A gateway answers 422 if every row of a request is refused, and [found-471](bug-found-471-frames-too-large.md) passed that on for a part as it would for a batch.

**Fix.** Such a part gets a receipt that lists its rows as refused, and the others are sent. As in `deltaflow load`, the first part that is applied takes the batch's own sequence.
The call still raises if no part is applied.

**Test.** The cases of late parts in `testing/program/drivers/producer.py`. By hand, both frames were inserted into a real server and sent again, and each row that was in time was there once.

**Cost.** A sequence that was used for other content is reported only once every part has been tried. When a frame is sent again, the late parts at its start are listed with the code `sequence_conflict`.
