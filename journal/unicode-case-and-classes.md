# Unicode's cases and classes, and `COLLATE`

**Problem.** The engine had only the collation C. `'Köln' ILIKE 'KÖLN'` was false, `lower` kept two spellings of one town apart, and `\w` matched neither.
Few databases that users replicate are in C, so a view gave other rows than the same query upstream (known-14, K16).

**The default** is PostgreSQL's `pg_c_utf8`. It has Unicode's simple cases and the POSIX classes, and it sorts by code points, so nothing that is stored changes its order.
A language's order would put a collation key into every index, top-k and range, and would tie stored order to ICU's version. It stays a limit.

## The data

| option | what speaks against it |
| --- | --- |
| the methods of `char` | They have only the full mappings, by which `ß` becomes `SS`. Their data changes with the compiler, which users may choose. |
| the tables of `regex-syntax` | They have case folding and no mappings. |
| ICU4X 2.0, with the Unicode 16 of PostgreSQL 18 | `url` already needs a later `icu_properties`, and Cargo allows only one 2.x. |
| **ICU4X 2.4, pinned** | It has Unicode 18, so it knows characters that PostgreSQL does not. |

A test compares every character that PostgreSQL 18 knows, but for seven phonetic letters whose case Unicode has changed since. Another, in `crates/dataflow/src/built_in_data.rs`, holds a digest of the data and the name of the zone rules, and fails unless new data comes with
a higher state version, oldest peer version and binder version. The test that it replaced asked only for the state version. That would have let two gateways fold `upper('ß')` or a local time differently,
and left the constants in views as the old data had made them. Sending the digest between nodes was not built: the versions are sent already, and the pins leave no build with the same versions and other data.

## Regular expressions

The library's automaton reads bytes, so each use of a class with hundreds of ranges is a large automaton, and `\w{1,200}` would pass the limit on size. Its `\b` also has other word characters than PostgreSQL's, such as combining marks.

| option | what speaks against it |
| --- | --- |
| give the library the whole classes | Ordinary patterns become too complex, and the ends of words stay wrong. |
| translate the text to one byte for each class of characters that the pattern tells apart | Every match must be mapped back, and the library's test for a word still sees only ASCII. |
| **the library for texts of ASCII, and our own automaton for the others** | Those texts are searched more slowly. One run of `\w+ \d5$` over 300,000 short texts took 880 ms against 110 ms in `"C"`, in a test build on a busy machine. |

Only the last was built. Our automaton, which already found the ends of matches, reads characters and holds each class once. It needed one more function, to find the leftmost start.
Patterns without a large class or a word's end go to the library for every text, as before.

PostgreSQL does not fold case. A character matches its own lower and upper case, so `k` does not match the Kelvin sign, while that sign matches `k`, and `ǅ` does not match itself. We do the same.

## The binder

A stored `Function::Text` keeps its meaning, which is C's, and `Function::UnicodeText` is new. So stored purges need no migration, and nothing after the binder knows of collations.

| where the collation is kept | what speaks against it |
| --- | --- |
| in `Type` | Every comparison of types, and every stored format with a type in it, would have to ignore it. |
| in a marker around the expression | Folding and each rewrite would have to keep it, and equal expressions would differ for `GROUP BY`. |
| **beside the binder's recursion** | The few parts that lend no collation, such as a window's keys, must say so. |

Each node gathers what its operands have, which is PostgreSQL's own rule. Scopes, queries, tables and views carry one for each column.
One leniency is kept: a comparison of two texts whose collations conflict is answered, since all the collations here sort alike, and release 0.4.0 answered it.

A definition from before 0.5.0 has an empty locale. It is bound with ASCII everywhere, even under `COLLATE "default"`, and no conflict or misplaced `COLLATE` suspends it.
Release 0.4.0 accepted `COLLATE "C"` on a column and did not record it, so such a column now has the default.

A PostgreSQL source gives `"C"` to the columns that have it upstream. Without that, the new default would have broken the very databases that agreed with us before.

## What 0.4.0's data must be spared

The binder's version rose, so everything of 0.4.0 counts as outdated. Three steps that were meant for older releases would have met it.

- A rule that an earlier upgrade put in doubt has no names, like one from before 0.4.0. It would have been guessed at again, against a stored form that only fails. It now stays in doubt.
- A plain view with the columns `e.key` and `e.value` could have had them merged.
- An unfinished purge with a regular expression would have stopped the upgrade, although C's functions are unchanged. One that parses text or calls a function of time still does.

A snapshot keeps only the last purge of each table and kind, and now counts those of 0.4.0 as of one kind with older ones. None is lost by that: both are erased and outdated, so the later one holds back the same rebuilds.
