# Errors and idle connections held memory that nothing counted

**How it showed.** Under `--memory 512MiB`, a role with no grants took a server to about 1,000 MiB with unread errors that quoted a name of megabytes, by either protocol.
It reached 881 MiB with 40 idle connections, each of which had once read a row of 20 MB. Both are siblings of [access-09](bug-access-09-unfinished-messages.md).

**Cause.** An error was sent whole, and a PostgreSQL connection's buffer for output kept the room of its longest message.

**Fix.** At most 32 KiB of an error's message, detail or hint are sent. A buffer of 1 MiB or more is given back once it is empty, and one of 4 KiB or more [while the connection is idle](bug-found-320-idle-connections.md).

**Test.** `an_error_does_not_quote_a_huge_name_whole` and `an_idle_connection_does_not_keep_the_room_of_its_longest_row` in `testing/program/api/intruders.rs`.

**Cost.** A connection allocates its buffer again for each very long row.

**Review.** A role left 150 errors unread over HTTP, each for a name of 1.5 MB. The server took 131 MiB of 512, and answered another token. The change to PostgreSQL connections was at first only read.
Later, 40 such connections each read a row of 15 MB and stayed idle, after a plain query, in a transaction or after `COPY`. Up to 90 left unread an error for a long name or value, or a long column name. The peak was 193 MiB of 512.
