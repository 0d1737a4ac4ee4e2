# The replay of many large transactions can overrun a budget of 256 MiB slightly

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, six sessions committed about 20 transactions of 12 MB, and the process was killed. In two runs of five its restart peaked at 284 MiB, where 281 are allowed.
Other replays of large input came close, at 274 to 280 MiB. About 59 MiB of each figure are the pages of a development build's program. Every row was there.

**Cause.** No profile of a restart was taken. No gateway paces a replay, and a replica [makes room for a large tick](bug-found-353-heavy-input-of-wide-rows.md) only once it has read that tick, and only for one tick at a time.

**What has been done.** No fix has been tried beyond those of found-353.

**Test.** `testing/known_issues/found/found-641-replay-of-large-transactions.py`.
