# Very many tables or plain views overrun a budget of 256 MiB

**How it showed.** Under `--memory 256MiB`, creating 30,000 plain views, 5,000 at a time, peaked at 306 MiB, where 281 are allowed. With 60,000 the process peaked at 489 MiB.
With 10,000 tables it peaked at 295 MiB, and at 397 MiB when it was restarted. This was found while measuring [found-735](bug-found-735-former-catalogs-overran-the-budget.md).

**Cause.** Only materialized views and live queries were limited by the budget. A short plain view takes about 6 kB in a process that has every role, and a small table about 30 kB. None of that can go to disk.

**Fix.** A change is refused as `too_large` if it adds to the tables and plain views, and they would then need more than the budget, at 64 KiB for a table and 16 KiB for a plain view.
A catalog that is already over the limit still opens, and can be changed in any way that does not add to it.

**What remained.** The length of a definition is not counted. Plain views of 200 columns and 2.7 kB of text took 253 MiB when there were 500, and 706 MiB when there were 2,000.
We did not limit the text, since it says little about the memory: a byte of it was measured to take anything from 9 to over 100. A limit that was safe for the worst would refuse views that fit.
Each kind is also limited by itself, so the most materialized views together with the most tables may not fit.

**Test.** `no_more_tables_and_plain_views_are_created_than_memory_has_room_for` in `testing/program/api/suspension.rs`.

**Cost.** A budget of 256 MiB allows 4,096 tables or 16,384 plain views.

**Review.** One `serve` was exactly at the limit, and another opened a folder that the former program had filled beyond it. Both refused a new table and a new plain view.
Both accepted writes, `PURGE`, `TRUNCATE`, `DROP`, new columns, keys and constraints, renames, `SUSPEND`, `RESUME`, replacements, new materialized views and indexes, ad-hoc queries and a live query.
A transaction could exchange one table for another, and dropping tables made room again. No cluster was run.

**The fix in 0.4.0.** (K44) A definition is weighed by the fields and variants of its bound form, which came within a tenth of the measurement (`crates/gateway/src/definition_memory.rs`). The case is refused at 234 MiB. The test is `plain_views_count_by_their_length`.
