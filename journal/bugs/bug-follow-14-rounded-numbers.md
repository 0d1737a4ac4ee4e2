# Python and `watch` rounded numbers

**Found by** the tester who followed up leads (a model).

**How it showed.** An amount of 22 digits, and one double in ten, were shown with other digits.

**Cause.** Both parsed every number as a float.

**Fix.** `watch` shows the engine's text, and Python gives a `Decimal` where a float would round.

**Test.** `numbers_in_documents_keep_their_kind_and_their_digits` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
