# A frame that was applied in part was reported as refused

**Found by** the tester of the clients (a model).

**How it showed.** `insert_frame` raised 422 after 75,000 rows had been applied, and numbered the bad row within a batch that the caller never saw. A late first half kept out a timely second half.

**Cause.** Each batch's failure escaped as if it were the frame's.

**Fix.** Rows are numbered as in the frame, untimely batches are listed and passed, and any other failure after the first batch raises `PartlyApplied`, with the receipts and the row at which to go on.

**Test.** `a_frame_that_is_applied_in_part_says_which_rows_were` and `late_rows_of_a_frame_keep_no_others_out` in `testing/program/drivers/outcomes.py`.
