# A key from an earlier release does not know its name

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** `DROP CONSTRAINT IF EXISTS` with the key's given name did nothing, so a later row replaced one with the same key.

**Cause.** Releases up to 0.3.0 did not store the name.

**Fix.** None can recover it. To refuse every unknown name on such a table would break the common migration that drops a `CHECK` if it exists and then adds it. That was reasoned about, and not built.

**Test.** None, since the suite has no earlier program to create the table.
