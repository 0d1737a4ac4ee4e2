# 554 views that are six queries

**Problem.** Of Marrow's 600 views, 554 come from six templates and differ in a hub, a customer, a region or a service. Planned
apart, each filters the whole stream for its own rows, so the cost grows with views times rows.

**How we knew.** The driver and the runs of `sharing-and-narrowing.md`: 50,000 scans a second for 25 s, commit 967c81a.

**Options.**

| option | nodes | updates a second | state | CPU |
| --- | --- | --- | --- | --- |
| each view apart, with joins still shared | 1,866 | 40.1 M | 137 MB | 189 s |
| one plan for a template, keyed by what its literals are compared with | 354 | 5.2 M | 127 MB | 71 s |

We did not build a third: the same, but filtered by a table of the members' values. It would spare the groups that nobody watches,
such as 4,818 of Marrow's 5,000 customers, but a new member would then have to wait for its rows to be found again.

**Choice.** The second. `WHERE hub = 7 GROUP BY kind` is the rows of `GROUP BY hub, kind` that begin with 7. The column is carried
up through joins, aggregates, limits and set operations, and each view picks its rows from the top node. A new member comes to the
same nodes by their hashes, so a family needs no record of its own. Marrow's script is bound and planned in 0.09 s, or in 0.29 s as 606
separate changes.

The details that keep it from doing harm:

- A family works out every value, so it takes three different members to make one. A lone `kind = 'damaged'` stays a filter, and so
  does any literal that all members agree on.
- Literals that always vary together are one parameter. Lifted apart, `a.hub = 7 AND b.hub = 7` would pair every hub with every other.
- An aggregate with no keys has a row even for a member that no row mentions. The members' values are then a constant, outer joined
  to the totals. This is the one case in which a member that comes later adds nodes, though it shares the state.
- Where a parameter is needed on a side that has none, as in one branch of a `UNION` or the inside of an `IN`, the views stay apart.
- One member's bad row must not break the others. We meant to carry the blame through every rule. It proved simpler to read it off the
  finished graph: follow the member's columns down from the root, and key the errors of each expression that can fail by those that
  reach it.

A test compares 27 templates, at every tick, with each member's own query asked once.
