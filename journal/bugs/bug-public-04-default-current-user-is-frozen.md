# `DEFAULT current_user` is always `deltaflow`

**Who found it.** The tester who compared SQL with PostgreSQL (a model).

**How it showed.** Every role's rows named the administrator, and `CHECK (x = current_user)` refused a role's own name.

**Cause.** Without a session, the binder gave the function a constant.

**Fix.** It is refused in a view, a default and a constraint, and an upgrade puts those that have it in doubt. A role's subscription gets the role's name. An administrator's is refused, since administrators share their live queries. See [the design](../a-definition-keeps-its-meaning.md).

**Test.** `a_definition_cannot_freeze_the_sessions_role_or_schema` in `testing/engine/tests/writes/kept_meanings.rs`, and `a_rule_that_is_no_longer_accepted_refuses_rows_until_it_is_stated_again` in `testing/program/api/releases.rs`.
