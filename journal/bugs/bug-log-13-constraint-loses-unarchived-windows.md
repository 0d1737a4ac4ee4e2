# A new constraint lost the windows that an archive had yet to store

**How it showed.** An archive was paused until its rows had expired. `ADD CHECK` or `SET NOT NULL` then succeeded, and the totals came to 0 of 100.

**Cause.** Those statements copy the table's visible rows to a table with a new id. The expired rows that the log kept for the archive belonged to the
old id, and were deleted with it.

**Fix.** The statement is refused while an archive's next window has begun to expire at the time of the copy's read (`Position::check_archived`). That
stays true until the commit: an archive never goes back, and a row that expires after the read is in the copy.

**Test.** `a_constraint_is_not_added_until_an_archive_has_the_windows_that_have_expired` in `testing/program/api/archives.rs`.

**Cost.** Such a statement has to wait until the sink has caught up.
