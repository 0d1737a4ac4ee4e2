# A script that had committed was refused for the answer of its last write

**How it showed.** While readers' room was short, `INSERT ...; COMMIT; INSERT ... RETURNING ...` over HTTP got 429 with the hint to try again, although its first row was in the table.
This is [found-285](bug-found-285-script-refused-after-its-commit.md) again, which the fix of [found-321](bug-found-321-answers-of-commits.md) had brought back for scripts that end with a write.

**Cause.** The room for an answer was refused before the last commit, without regard to the earlier ones.

**Fix.** Such a script gets 503, which says that its earlier changes have been committed and its last have not.

**Test.** `a_write_whose_answer_has_no_room_is_refused_before_it_commits` in `testing/program/api/many_clients.rs`.

**Cost.** None.

**Review.** With the readers' room full, such a script got 503, and only its first row was in the table. None of our clients resends a script on 503.
