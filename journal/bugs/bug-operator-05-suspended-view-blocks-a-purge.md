# A suspended view blocks a purge

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** `PURGE` and a shorter retention of a large table got 409.

**Cause.** Suspended views got shadow views too, and none can be created on a suspended view.

**Fix.** Only running views get one.

**Test.** `two_purges_and_a_shorter_retention_at_once_all_take_effect_and_leave_no_shadow_view` in `testing/program/api/purges.rs`.
