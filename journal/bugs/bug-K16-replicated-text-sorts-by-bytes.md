# Replicated text sorts by its bytes

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** `Zwolle` came before `den Haag`, and upstream after it.

**Cause.** The engine has only the collation C, as its contract says.

**Attempt.** A build treated every other collation as it does a nondeterministic one, and refused the column. It then refused `(id int, hub text)` in a database with the locale `en-US`, which replicates today.
That would stop nearly every source, including those whose text is only compared for equality, where all deterministic collations agree. So it was undone. To sort as upstream needs collations in the engine, which is a new feature.

The two other parts were run, and no fix was built. A source refuses a `regclass`, and says that its text would keep old names, until the user declares that column as `text`. After a label is renamed every row has the new one and sorts rightly, but the type still lists the old.

**Test.** `testing/known_issues/limits/entry-16-replicated-text-sorts-by-bytes.py`, which is expected to fail.

**Later.** It was worse than listed: `ILIKE`, `lower` and `\w` also gave other rows than upstream. Those [now know Unicode](../unicode-case-and-classes.md), and a column that is in C upstream is in C here.
The order remains a limit, and a source logs the columns that it concerns at each snapshot.
