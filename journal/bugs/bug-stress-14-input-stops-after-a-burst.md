# Input stopped for 12 s after each burst of memory

**Who found it.** The tester of stress (a model).

**How it showed.** Under Marrow's views at 50,000 scans a second in 512 MiB, a batch waited for 75 s. This is also K54.

**Cause.** The rows that had gathered during one stop caused the next burst.

**Fix.** Input is held back for a part of each second, which grows as the process nears its limit (`crates/cluster/src/replica/overrun.rs`). The longest wait was 5 s. The benchmark of 24 million scans in 1 GiB was not run again.

**Test.** `after_a_burst_input_flows_in_every_second_and_is_slowed_ever_less`.
