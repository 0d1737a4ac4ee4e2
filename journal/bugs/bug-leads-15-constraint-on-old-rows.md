# A table with a lateness could not get a constraint

This is the same bug as [plans-09](bug-plans-09-constraint-on-old-rows.md), which gives the cause, the fix and the test.
