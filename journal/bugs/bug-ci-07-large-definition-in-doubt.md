# A definition of two megabytes was once in doubt (open)

**Found by** CI.

**How it showed.** `a_role_cannot_fill_the_catalog` got 503, while a second full run of CI kept the load above 150. It then passed 100 runs of 100, four at a time on two cores.

**Cause.** Not proved. That answer comes after 5 s without a tick, and the test's server shares one thread with its client.

**Fix.** None.

**Test.** That test.
