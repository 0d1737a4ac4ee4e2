# A Parquet file of wide rows could no longer be loaded under a small budget

**How it showed.** Under `--memory 512MiB`, `deltaflow load` of a Parquet file with rows of 2 kB got 413 and loaded nothing. It had worked before [found-352](bug-found-352-batches-ignored-the-budget.md) was fixed.
Rows of over 3 kB had never loaded under any budget.

**Cause.** The command sent 20,000 Parquet rows at a time, whatever their size.

**Fix.** A batch that gets 413 is sent in parts of 1,000 rows. Where batches end could not simply be changed, since a file that an earlier release had loaded would then count as another.
The first part takes the batch's own sequence, and the others have sequences from a range of their own. A later run, even at a larger gateway, finds that the whole batch conflicts, and carries on in parts.

**Test.** `a_parquet_batch_that_is_too_large_is_loaded_in_parts_and_only_once_whatever_memory_the_server_has` in `testing/program/api/commands.rs`.

**Cost.** Each such batch is first sent whole. A file is known by its first 20,000 rows, so if a bad row stops the load among those after some parts, a mended copy would repeat them. The command says so.
A load that has divided a batch carries on only with the same options and columns.

A part of 1,000 rows could still be too large. The fix of [found-394](bug-found-394-very-wide-parquet-rows.md) changed the size of parts and their sequences.

**Review.** Reading the code found no way to lose or repeat rows. It found that a batch whose first part was wholly refused stopped the load with 413, and that parts kept whole dictionaries.
Both are fixed with found-394, whose entry lists the trials with interruptions and changes of budget.
