# The receipts of idle producers did not fit in a small budget

**How it showed.** Under `--memory 256MiB`, 48,000 producers that each sent 34 batches took the process to 430 MiB, and it stayed there.

**Cause.** There was room for 62,500 producers under any budget. A receipt took 88 bytes, in each of the two ledgers of a sequencer that
compacts, and a snapshot that merged all layers copied every receipt several times more.

**Fix.** Receipts are packed in blocks, at about 40 bytes each, and the two ledgers share equal blocks (`crates/log/src/ledger/receipt_list.rs`).
A layer has at most about a twelfth of all receipts, and layers are written one at a time. No format has changed.

**Test.** `two_ledgers_keep_a_producers_receipts_in_under_three_kilobytes_together` in `crates/log/src/ledger/receipt_list.rs`.

**Cost.** Recording a batch packs one or two blocks of 16 receipts again.

**Later.** The case above then fitted, but both rooms for producers did not when they were full. That was [found-221](bug-found-221-producers-fill-a-small-budget.md).
