# Whether a sum overflows depends on how its rows are divided

**Found by** the review of the known issues (a model).

**How it shows.** Take eight integers, four of 2,000,000,000 and four of its negative, and join them with two copies of a table of 60,000 rows. Their sum is 0, but the query stops as
out of range. It did so on one worker and on four, so this case does not yet show the dependence on workers. No wrong sum is given.

**Cause.** A sum of integers is kept in 64 bits, and every partial sum is checked.

**Not fixed.** We tried to keep every sum of integers as a numeric, and to cast it at the end. The same query still failed, and we did not trace why. That change also gave every such sum an error node, and
changed eight of the recorded plans' stories, so it was reverted. Sums that wrap around would not depend on the division, but could then be wrong in silence.
