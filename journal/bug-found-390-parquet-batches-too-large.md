# A Parquet file of wide rows could no longer be loaded under a small budget

**How it showed.** Under `--memory 512MiB`, `deltaflow load` of a Parquet file with rows of 2 kB got 413 and loaded nothing. It had worked before [found-352](bug-found-352-batches-ignored-the-budget.md) was fixed.
Rows of over 3 kB had never loaded under any budget.

**Cause.** The command sent 20,000 Parquet rows at a time, whatever their size.

**Fix.** A batch that gets 413 is sent in parts of 1,000 rows. Where batches end could not simply be changed, since a file that an earlier release had loaded would then count as another.
The first part takes the batch's own sequence, and the others have sequences from a range of their own. A later run, even at a larger gateway, finds that the whole batch conflicts, and carries on in parts.

**Test.** `a_parquet_batch_that_is_too_large_is_loaded_in_parts_and_only_once_whatever_memory_the_server_has` in `testing/program/api/commands.rs`.

**Cost.** Each such batch is first sent whole. A file is known by its first 20,000 rows, so if a bad row stops the load among those after some parts, a mended copy would repeat them. The command says so.
A load that has divided a batch carries on only with the same options and columns.

**Still open, as found-394.** A part is too large if its rows take 20 to 64 kB each, depending on `--memory`.
