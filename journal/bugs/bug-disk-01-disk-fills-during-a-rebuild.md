# A disk that fills during a rebuild takes a process over its budget (open)

**Found by** the fixer of full disks (a model).

**How it showed.** `freed-disk-2` passed 384 MiB under a budget of 256 in 1 run of 20 on 0b52961b, and `filling-disk-2` in 1 of 14 after the fix of ci-06. The machine's load differed.

**Cause.** Read and not proved: `load_tables` keeps eight batches of up to 25 MB in flight, and stops only once the disk refuses writes and the process is over its budget.

**Fix.** None has been tried.

**Test.** `freed-disk-2`, which therefore fails now and then.
