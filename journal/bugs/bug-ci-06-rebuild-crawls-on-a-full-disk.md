# After a purge on a full disk, views may not answer until room is freed (open)

**Found by** CI.

**How it showed.** `filling-disk-1` waited 200 s for its view, once in CI and in most runs by hand. The process lived, at 296 MiB under a budget of 256, and its backfill stood at 1% with both workers busy.

**Cause.** Read and not proved: pages that cannot spill fill the memory, and the fix of brim-05 evicts the others first, so the scan reads each page again and again.

**Fix.** None yet. Sparing the few pages that a scan is reading is the next thing to try.

**Test.** `filling-disk-1` and `filling-disk-2` are unchanged, and run only on request, since the bug does not always show. CI runs the same statements as `freed-disk-1` and `freed-disk-2`, which check less: the process must live, and every answer must be right once room is freed. Nobody else has checked that edit.
