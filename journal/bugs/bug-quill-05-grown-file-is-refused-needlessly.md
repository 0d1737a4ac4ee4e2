# `load` asks about a grown file that would undo nothing

**Who found it.** The tester of the newest fixes (a model). It came with the fix of [verge-01](bug-verge-01-grown-file-undoes-one-that-has-left.md).

**How it showed.** A folder's only file was refused once it had grown, because another folder had been loaded into the table since. So was a grown `1.csv` when `2.csv` had been written anew. No row was lost, and the message says how to go on.

**Cause.** Any later record that the command does not find unchanged counts as a file that has gone, whose rows the grown one could undo.

**Open.** No change was tried. A record has only a hash of its file's path and a sample of its rows. So another folder looks like a file that was archived (verge-01), and the second case is that of crux-03 except for its keys. To tell them apart, the records would have to keep more. To let them pass would bring back stale rows in silence.

**Test.** `testing/known_issues/found/quill-05-grown-file-is-refused-needlessly.py` is expected to fail.
