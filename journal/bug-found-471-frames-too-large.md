# The Python client could not insert some data frames under a small budget

**How it showed.** Under `--memory 256MiB`, `insert_frame` got 413 for 10,000 vectors of 384 floats, for a categorical column of long strings, and for 19 columns of floats that the table has as `numeric`.
Each frame had under 16 MiB, and each was inserted under 1 GiB.

**Cause.** The client sizes its batches by their Arrow buffers, and these decode to more than [a small budget allows](bug-found-352-batches-ignored-the-budget.md).

**Fix.** A batch that gets 413 is sent in parts of at most 250 rows and 2 MiB, with the sequences of [found-394](bug-found-394-very-wide-parquet-rows.md).
So a program that sends its frames again, to a gateway of any size, inserts each row once.

**Test.** The last case of `testing/program/drivers/producer.py`. By hand, a frame was inserted in parts under 200 MiB and sent again under 2 GiB, and every row was there once.

**Cost.** Such a batch takes up to 512 round trips, and has a receipt for each part. Its producer's name must leave room for `-parts`.

**Review.** Each row was there once when three threads shared a producer, and in a cluster whose gateways and sequencers were killed. A name of 254 bytes raises after the first part.
A wholly late part kept out the rest ([found-491](bug-found-491-late-part-of-a-frame.md)), and an unfinished batch could be acknowledged as whole ([found-493](bug-found-493-unfinished-frame-is-acknowledged.md)).
