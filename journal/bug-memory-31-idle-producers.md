# The receipts of idle producers did not fit in a small budget

**How it showed.** Under `--memory 256MiB`, 48,000 producers that each sent 34 batches took the process to 430 MiB, and it stayed there.

**Cause.** There was room for 62,500 producers under any budget. A receipt took 88 bytes, in each of the two ledgers of a sequencer that
compacts, and a snapshot that merged all layers copied every receipt several times more.

**Fix.** Receipts are packed in blocks, at about 40 bytes each, and the two ledgers share equal blocks (`crates/log/src/ledger/receipt_list.rs`).
A layer has at most about a twelfth of all receipts, and layers are written one at a time. No format has changed.

**Test.** `two_ledgers_keep_a_producers_receipts_in_under_three_kilobytes_together` in `crates/log/src/ledger/receipt_list.rs`.

**Cost.** Recording a batch packs one or two blocks of 16 receipts again.

**Still open.** The case above now fits, but both rooms for producers do not when they are full. That is found-221 in [the known issues](../README.md#known-issues).
