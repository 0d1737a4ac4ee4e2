# One token's stalled upload keeps out others' large batches under a small budget

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, a scanner sent 19 MiB of an upload and stopped. Another token's batch of 12 MiB got 429. Release 0.1.0 applies it.
Nothing is lost, and batches of up to 10 MiB still get in. From 2 GiB on, batches of every size do.

**Cause.** Since [found-352](bug-found-352-batches-ignored-the-budget.md), the room for bodies is twice a sixteenth of the budget, where 0.1.0 had 512 MiB.
One token may hold half of it ([found-472](bug-found-472-one-token-holds-most-room-for-bodies.md)), and a large request must leave a quarter free for small ones.

**Why it is open.** No fix was built, since each of these gives up something that matters more.

| option | why not |
| --- | --- |
| Make the room a third larger. | Large batches already overrun 256 MiB, which is found-353. |
| Let a large batch take the last quarter. | Two large uploads would keep out every live row. |
| Hold a token to a quarter. | It could never send a batch of the size that the contract allows. |
| End a slow upload when another needs its room. | A truck on a poor link might never deliver its backlog. |

**Test.** `testing/known_issues/found/found-492-stalled-upload-keeps-out-large-batches.py`.

**Cost.** None, since nothing was changed.
