# A definition of two megabytes was once in doubt (open)

**Found by** CI.

**How it showed.** `a_role_cannot_fill_the_catalog` got 503, while a second full run of CI kept the load above 150. It then passed 100 runs of 100, four at a time on two cores.

**Cause.** Not proved for that run. The answer is the documented one after 5 s without a tick. The test takes 0.5 s of CPU, and only a far worse machine than a busy one brings such a silence about:

| fault | outcome |
| --- | --- |
| one core, shared with 30 or 150 busy loops | passes, in 14 s and 75 s |
| one core, shared with 600 | 503 for the last subscription, after 387 s |
| a pause of the whole process for 6 s, at six different moments | passes |
| syncs that take 1 s or 1.3 s each | passes |
| syncs that take 2.6 s each | 503, "may or may not have been applied", for the schema |

A tick takes two syncs, so the last is the same silence. CI keeps this suite's data in memory if there is room, and it is not known whether there was.

**Fix.** None. No fault of the product was found, and the test is unchanged.

**Test.** That test.
