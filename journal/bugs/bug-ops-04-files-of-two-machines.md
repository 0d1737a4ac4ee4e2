# `load` took the files of two machines for one

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** Two depots could not load at once, and one's bad row blocked the others.

**Cause.** The path alone named the producer, and made any file a possible edit of an unfinished one.

**Fix.** The first row is part of the name. An unfinished file puts another in doubt only if they share a known row, their first 16 KiB, or their host and token. The host is no part of the place, since a container that loads a growing file has a new one each time.

**Test.** `a_load_that_stopped_on_another_machine_holds_up_no_other_file_of_that_path` in `testing/program/api/reloads.rs`.
