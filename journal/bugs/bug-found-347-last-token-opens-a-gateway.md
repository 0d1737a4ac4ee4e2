# Revoking the last token let everyone in

**How it showed.** A server was restarted without its own token, and refused strangers as it should. An administrator then dropped all tokens, and a stranger could read every table.
This is a sibling of [access-12](bug-access-12-open-while-starting.md).

**Cause.** Such a gateway was open whenever the catalog had no token.

**Fix.** A gateway that has once seen a token stays closed for as long as it runs.

**Test.** `revoking_the_last_token_lets_no_stranger_in` in `testing/program/api/intruders.rs`.

**Cost.** That gateway then lets nobody in, until a token is created at another or it is restarted. The catalog does not record that it once had tokens,
so a gateway that is started afterwards without a token of its own is open, as any new server is.

**Review.** A server whose only token had expired refused strangers across two restarts without a token of its own.
A gateway that starts with no token anywhere is open, and that breaks no promise. The contract asks for a token only if one is configured, and the manual describes this case.
Such a gateway also refuses to listen beyond loopback without `--insecure`.
