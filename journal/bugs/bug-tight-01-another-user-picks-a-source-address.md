# Another user gets in by choosing a source address

**Who found it.** The tester of the fixes for access (a model).

**How it showed.** A user who connected to 127.0.0.1 from the machine's other address dropped a table of a server that had no token.

**Cause.** The fix of K33 checked only clients whose own address was on loopback.

**Fix.** It checks every client.

**Test.** `a_client_is_not_trusted_for_having_an_address_beyond_loopback` in `crates/gateway/src/local_users.rs`.
