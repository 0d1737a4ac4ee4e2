# `current_schema` is frozen in a default and in a view

**Who found it.** The tester who followed the others' leads (a model).

**How it showed.** Every tenant's row said `public`, and each tenant read the other's.

**Cause.** That of [public-04](bug-public-04-default-current-user-is-frozen.md).

**Fix.** It is refused there too.

**Test.** `a_definition_cannot_freeze_the_sessions_role_or_schema` in `testing/engine/tests/writes/kept_meanings.rs`.
