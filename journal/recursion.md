# Recursion without a loop in the dataflow

**Problem.** Reachability must survive deletes. Counting the ways to each hub doesn't: the hubs of a ring that is cut off go on
vouching for one another. And our times are plain commit times, with no room for an iteration.

**Options.**

| option | a deleted link costs | what it needs |
| --- | --- | --- |
| differential's `iterate` | the rows whose depth changes | times that are pairs, in every arrangement, exchange and checkpoint |
| compute it all again | the whole graph | nothing |
| delete all that depended on it, and derive again | everything downstream, which in a road network is everything | two passes |
| **count the ways at each depth, in one operator** | the rows whose depth changes | all of it on one worker |

The last is what `iterate` does, with the depth as a column. PostgreSQL allows only linear recursion, so a step is always one join
and one map. We get them by binding the step as a subquery correlated with one row so far, and lifting that correlation as usual.

**How it came out.** Reachability in a grid, in a debug build: 3,600 links load in 7 ms and 360,000 in 0.6 s, and deleting one costs
0.1 and 0.2 ms of CPU, which is about what an empty tick does.

**Endless recursion is data.** One link can make a `UNION ALL` endless, so it can't be refused beforehand. Past 10,000 steps a row becomes
an error, which goes when the link does. The same holds past 2^31 ways, since a count that doubles at each step would wrap to zero and
end the recursion with no error at all. The operator works a piece at a time, so other views go on meanwhile.

**Left.** One worker holds the whole graph. Look again if one outgrows it.
