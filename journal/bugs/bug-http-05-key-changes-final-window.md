# A primary key changed a window that was final

**How it showed.** After `ADD PRIMARY KEY`, a parcel that was scanned again left its old window, and a subscriber to a view with `EMIT FINAL` got a
retraction.

**Cause.** `EMIT FINAL` requires a table with no key, but that was checked only when the view was created.

**Fix.** The key is refused while such a view or an archive reads the table, as for [the other alterations](bug-plans-02-final-windows-change.md).

**Test.** `testing/engine/stories/final_windows.story`.

**Cost.** None.
