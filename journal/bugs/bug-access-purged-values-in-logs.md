# A purged value lived on in the audit log and the server's log

**How it showed.** After `PURGE FROM parcels WHERE email = '...'` the address was in `SHOW AUDIT LOG`, in `audit/definition.jsonl`
and on standard error.

**Cause.** A purge is audited as a definition, and a definition was recorded as it was written. The list of sessions shows the same excerpt.

**Fix.** The excerpt is made in one place, `crates/sql/src/parse/excerpt.rs`. For a statement that writes or erases rows it is now
built from the tokens, without constants and comments. It goes by words and not by the syntax tree, so a statement that is refused later is covered too.
A quoted name with an `@` or a space among the values is left out as well, since that is the commonest way for such a statement to fail.

A second leak was found by reading. A browser keeps its connection when the user changes, and the session then belonged to the new token while it still listed the last user's
statement. A change of token now clears that.

**Tests.** The first two in `testing/program/api/traces.rs`.

**What remains.** The catalog keeps a purge's condition, and so the manifests of snapshots and checkpoints do. Records that an earlier release wrote are not rewritten.
