# A stale read named a time at which its name belonged to another view

**How it showed.** A gateway was cut off from the log but not from the workers, and two views swapped names. A read with `max_staleness` gave the former
view's rows, with a time after the swap. [found-55](bug-found-55-read-overtaken-by-a-swap.md) had left this case.

**Cause.** Only a read with a role's token waited for its gateway to read the log up to the answer's time. Any other checked its names in whatever catalog the gateway had.

**Fix.** Every stale read waits for that, for up to a second, and is otherwise refused.

**Test.** `a_stale_read_names_no_time_at_which_its_name_belonged_to_another_view` in `testing/program/api/intruders.rs`.

**Cost.** A gateway that has lost the log, while the workers have not, refuses stale reads at once. It used to answer them for as long as their `max_staleness`.
