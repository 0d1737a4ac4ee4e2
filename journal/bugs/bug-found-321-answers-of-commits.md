# The answers of requests that commit could exceed the readers' room

**How it showed.** With 64 MiB of room for readers, a write with 78 MB of `RETURNING` was answered, and any number of clients could leave such answers unread.

**Cause.** An answer's room was asked for after the commit, when it was too late to refuse. It also counted as at most a quarter of the room, although the rows of `RETURNING` are all in memory.

**Fix.** The room is reserved in full before the commit, and the request is refused if there is none. Such an answer may take the quarter that new readers may not.
If an earlier part of a script over HTTP has committed and the last answer does not fit even there, the script gets 503, which says that its changes have been committed.

**Test.** `a_write_whose_answer_has_no_room_is_refused_before_it_commits` in `testing/program/api/many_clients.rs`.

**Cost.** `RETURNING` may give at most a quarter of `--memory`, or 64 MiB, and fails as `overloaded` while slow readers fill their room.

**Review.** A role left the answers of 25 writes unread, each with 10 MB of `RETURNING`. Seven were applied, the others got 429 and applied nothing, and the server took 220 MiB of 512.
