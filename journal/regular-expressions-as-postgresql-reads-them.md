# Regular expressions as PostgreSQL reads them

**Problem.** Patterns were translated, as text, for a library with other rules. It takes the first alternative where PostgreSQL takes the longest match, it divides a
match among groups differently, and whatever the translation did not know had the library's meaning. Three bugs showed this (known-01, public-15, public-16).

| option | what speaks against it |
| --- | --- |
| more translation | No text makes the library prefer the longest match for each group. |
| the library's mode that finds all matches | It gives the end of the longest match, but not PostgreSQL's groups. |
| the C library's POSIX functions | They have no lazy quantifiers, differ between platforms, and cannot be charged for their work. |
| a crate with PostgreSQL's rules | The one that a search found, `rupg-func`, is part of another database, is at 0.1, and backtracks. |
| **our own parser and extents, and the library's search** | About 800 lines. |

**Choice.** The last (`crates/scalar/src/regex`). Only it was built. The parser makes the library's tree, so no pattern reaches it as text. The library says whether there is a
match and where it starts, which all rules agree on, so `~` runs as before. An automaton of our own then finds the end and the groups, without backtracking.

**Cost.** `substring`, `regexp_replace` and their like walk each match once more, and about twice more for each level of groups. That was not timed. A starred group can take time with the
square of its match. Every step is charged to the row's budget.

**Check.** 8,000 random patterns over 40 texts gave PostgreSQL 15's matches and groups, as did 300 random strings of syntax. `testing/engine/tests/writes/patterns.rs` runs a part of them.
