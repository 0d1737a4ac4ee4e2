# A header that was not UTF-8 lost a column

**Found by** the tester who followed up leads (a model).

**How it showed.** Under `--ignore-extra-columns`, `größe` in Windows-1252 was ignored.

**Cause.** Names were decoded with replacement characters.

**Fix.** They are checked as values are.

**Test.** `nothing_of_a_damaged_or_garbled_file_is_loaded` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
