# Parquet rows that have 2 GiB in one column cannot be read at once

**This bug is open.**

**How it showed.** `deltaflow load` of 2,300 Parquet rows of 1 MB stopped with "index overflow decoding byte array", and loaded nothing. It happens if a `string` or `binary` column averages over 107 kB in 20,000 rows.

**Cause.** The command reads a batch of 20,000 rows whole before it [divides it](bug-found-394-very-wide-parquet-rows.md), and Arrow's offsets for those types have 32 bits.

**Why it is open.** No fix was built. Wider offsets would turn the error into a need for up to 40 GB of memory.
Reading fewer rows at a time is the right fix, but a file is recognised by the exact bytes of its first 20,000 rows as they are read now, and a mistake there would load files twice.

**Test.** `testing/known_issues/found/found-474-parquet-batch-of-over-two-gibibytes.py`.

**Cost.** None, since nothing was changed.
