# The gateway's accounts added up to more than the budget

**Who found it.** The tester of stress (a model).

**How it showed.** Six kinds of client, each within its limit, took a server with no rows to 627 MiB of 512. This is also K53.

**Cause.** Each account had a fraction of the whole budget, and knew nothing of the others.

**Fix.** They are classes of [the tree of reservations](../one-tree-of-reservations.md). The case peaked at 443 MiB in its first version, which counted the program's file.

**Test.** `each_class_can_reach_its_limit_alone_but_together_they_stay_within_the_budget`.
