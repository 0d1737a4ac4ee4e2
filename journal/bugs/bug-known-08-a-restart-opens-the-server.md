# A restart opens a server whose last token was revoked (K33)

**Who found it.** The manual listed it, and the tester of the known issues (a model) reproduced it.

**How it showed.** Started without a token of its own, the server answered anyone.

**Cause.** Only the running gateway remembered that there had been tokens.

**Fix.** The catalog remembers it.

**Test.** `a_server_whose_last_token_was_revoked_stays_closed_after_a_restart` in `testing/program/api/disclosure.rs`.

**What remains.** A server that has never had a token is open, and so are the nodes' ports without `--tls`.
