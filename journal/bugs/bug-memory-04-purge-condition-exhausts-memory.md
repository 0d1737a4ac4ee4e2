# The condition of a purge took gigabytes

This bug was found twice. [The other entry](bug-log-17-purge-condition-exhausts-memory.md) says how it showed, and has its cause, its fix and its test.
