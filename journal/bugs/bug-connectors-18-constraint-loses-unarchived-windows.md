# A new constraint lost the windows that an archive had yet to store

This bug was found twice. [The other entry](bug-log-13-constraint-loses-unarchived-windows.md) says how it showed, and has its cause, its fix and its test.
