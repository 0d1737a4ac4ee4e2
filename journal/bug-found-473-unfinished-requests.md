# Unfinished HTTP requests are not counted

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, 5,000 connections that each sent 70 kB of headers and stopped took a server without a token to 478 MiB.
A role with `CONNECTION LIMIT 20000` took one to 531 MiB with 5,000 such requests that stopped in their bodies, and to 593 MiB with 14,000 that had short headers.
Strangers at a server with a token reached 104 MiB, since only 1,024 of them are let in. A token with the default limit of 100 connections can hold about 11 MB.

**Cause.** [found-320](bug-found-320-idle-connections.md) charges a connection when it is answered or subscribes. Until then only its body's bytes count, and not its task or its buffer.

**Why it is open.** No fix was built, since each that we considered changes how every request is admitted. A request that finds no room could get 429, but a refused body is read to its end, so a stalled one would keep its memory.
Accepting no more connections would let one token lock out all others. Closing the oldest, as is done for strangers, would cut off producers that wait for backpressure, and statements whose outcome is then unknown.

**Test.** `testing/known_issues/found/found-473-unfinished-requests.py`.

**Cost.** None, since nothing was changed.
