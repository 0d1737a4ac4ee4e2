# A final view lacked windows that a former lateness had sealed

**How it showed.** A lateness was raised from 2 s to an hour, and a view with `EMIT FINAL` was then created. It declared a window sealed, and did not
show it for an hour.

**Cause.** Every window waited for the present lateness, while `sealed` stands still at the cutoff of the former one.

**Fix.** A window that ends before the last cutoff of a former, shorter lateness waits only for that lateness. In a join, each table's own limits are
applied, and the window waits for all of them.

**Test.** The views `late` and `matched` in `testing/engine/stories/final_windows.story`.

**Cost.** None. A view that exists keeps its plan until it is replaced.
