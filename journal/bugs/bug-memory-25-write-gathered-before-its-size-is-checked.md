# An `INSERT ... SELECT` took too much memory before it was refused

This is the same bug as [access-19](bug-access-19-write-gathered-before-its-size-is-checked.md), which gives the cause, the fix and the test.
