# `2027-01-03-09:30:00` was stored as midnight

**Who found it.** The tester of the clients (a model).

**How it showed.** A morning's file loaded whole, without its times.

**Cause.** The time was read as an offset.

**Fix.** As in PostgreSQL, a hyphen directly after the date is an error.

**Test.** `a_time_is_read_only_if_it_has_one_meaning`, in `testing/program/api/files.rs`. It was seen to fail with this fix taken out.
