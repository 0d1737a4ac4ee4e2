# A long constant bought a role a gigabyte for planning

**How it showed.** A role with no grants compared a constant of 1.9 MB with 1,500 expressions. The statement was refused as too complex, but only after a server with `--memory 512MiB` had taken 1,178 MiB.

**Cause.** Each byte of a statement adds 600 units to its budget of work, and a unit may be a byte of memory. A byte of a long value is charged only four.

**Fix.** For a limited role, long values and parameters add no more than its `MEMORY LIMIT`, and 16 units for each of their bytes.

We also tried a limit that followed `--memory`, for administrators too. Under 512 MiB it refused `= ANY` of 100,000 numbers, which needs under 100 MiB, since units count
all that is ever allocated and not what is held at once. So an administrator's statement could still overrun the budget, and so could a role whose limit is near `--memory`. That is [found-348](bug-found-348-planning-copies-a-long-constant.md).

**Test.** `a_long_constant_buys_a_role_no_more_work_than_its_memory_allows` in `testing/program/api/intruders.rs`.

**Cost.** A role that passes an array of several hundred thousand elements may need a higher `MEMORY LIMIT`.

**Review.** A role put a constant of 1.9 MB before a list of 1,500 expressions. That was refused as too complex, at 350 MiB of 512.
