# China's `CST` was read as Chicago's

**Who found it.** The tester who followed others' leads (a model).

**How it showed.** Times were 14 hours off.

**Cause.** Only `IST` was doubted.

**Fix.** Files, batches and records also refuse `CST`, `CDT` and `PST`, which IANA's rules give to several offsets.

**Test.** `a_time_is_read_only_if_it_has_one_meaning`, in `testing/program/api/files.rs`. It was seen to fail with this fix taken out.
