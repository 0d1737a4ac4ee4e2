# DROP TOKEN IF EXISTS of a whole token revoked nothing

**Found by** the tester of the operator's tools (a model).

**How it showed.** The statement succeeded, and the token went on working.

**Cause.** The whole token is not its name, so it did not exist.

**Fix.** A name with a `~` is an error even with `IF EXISTS`.

**Test.** `a_secret_in_place_of_a_tokens_name_is_never_passed_over` in `testing/engine/tests/writes/options.rs`.
