# A start after an outage once passed 256 MiB

**Found by** the author of the manual (a model).

**How it showed.** One run of [memory-20](bug-memory-20-expiry-after-an-outage.md) passed its budget by over a tenth.

**Cause.** It is not known.

**Fix.** None was aimed at it, and **it is open**. It did not repeat: a plain restart peaked at 156 MiB, and the start after the outage at 158. Histories are now [bundled](../bundles-of-small-changes.md) as they are loaded, which should lower the peak of a start under many views.

**Test.** There is none, since it does not repeat.
