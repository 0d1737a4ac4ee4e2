# Purging facts whose rows have left the view

**Problem.** A purge found its facts by asking which rows the view would lose, so it missed a status whose scans had expired, and everything if the view was suspended ([facts-05](bugs/bug-facts-05-purge-misses-rows-that-have-left.md)).
The options were weighed by reading the code, and were not timed.

| option | verdict |
| --- | --- |
| Store with each fact the rows that it came of. | It would keep the very values that expiry and purges are meant to remove. |
| **Restate the condition for the sink's table**, where the view passes its columns on. | Chosen. It needs no worker, has no limit on the rows, and is the only way to reach facts whose sources are gone. |
| **Match the purged rows with the table's**, by all the columns that follow from one source row. | Chosen for other conditions. It finds a fact whose scan a later one has displaced. |
| Ask which rows the view would lose. | Kept for what neither finds, such as a row that rests on an `EXISTS`. |

Both new ways use one analysis, `crates/ir/src/lineage.rs`, which `SHOW ERRORS` shares.

**A purge that takes too much loses data too.** So a match must include the fact's own key or the source's, the nulls of an outer join's padding meet no condition, and a condition is not restated through a union, whose other branches may have the same values.

**A wrong guess.** We first added to each restated condition that some column of the source is not null. That guard read columns which the next view in a chain did not pass on, so the chain was never restated. It is now added only under an outer join.

**What cannot be found** is a fact whose source has expired, by a condition on a column that the fact lacks. Nothing in the engine relates the two any more, and the statement at first went ahead with a notice.

**Such a purge is now refused**, and so is one that cannot search the view. A program that erases a person sees only that the statement succeeded, so success must mean that nothing is left.
We weighed a word in the statement against an option of the sink, and took the option (`partial_purges`): it names the table that may keep rows, and each sink on the way must agree.
We did not exempt sources that have never lost a row. A `TRUNCATE` or a delete leaves no trace in the catalog, so that could not be proved.
