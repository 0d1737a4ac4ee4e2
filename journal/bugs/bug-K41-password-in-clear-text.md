# A connector sends a password in clear text

**Who found it.** The manual listed it.

**How it showed.** `PLAIN` without `tls` sent it to the brokers as it was, and so did a login to an `http://` registry.

**Cause.** Only the PostgreSQL connectors checked.

**Fix.** Both are refused, when a connector is defined and when it connects, unless it has `allow_cleartext_password = true`.

**Test.** `testing/engine/stories/connectors.story`.
