# One token's stalled upload kept out others' large batches under a small budget

**How it showed.** Under `--memory 256MiB`, a scanner sent 19 MiB of an upload and stopped. Another token's batch of 12 MiB got 429. Release 0.1.0 applies it.
Nothing was lost, and batches of up to 10 MiB still got in. From 2 GiB on, batches of every size did.

**Cause.** Since [found-352](bug-found-352-batches-ignored-the-budget.md), the room for bodies is twice a sixteenth of the budget, where 0.1.0 had 512 MiB.
One token may hold half of it ([found-472](bug-found-472-one-token-holds-most-room-for-bodies.md)), and a large request must leave a quarter free for small ones.

**Options.**

| option | why not |
| --- | --- |
| Make the room a third larger. | Large batches already press on a budget of 256 MiB, as found-353 showed. |
| Let a large batch take the last quarter. | Two large uploads would keep out every live row. |
| Hold a token to a quarter. | It could never send a batch of the size that the contract allows. |
| End a slow upload when another needs its room. | A truck on a poor link might never deliver its backlog. |
| End only an upload that has long been silent. | That is done after 30 s already, and a byte every few seconds defeats it. |

**Fix.** When a body of over 1 MiB finds no room, what other limited tokens have sent of their unfinished bodies is moved to disk, the largest first (`crates/gateway/src/arriving_bodies.rs`).
Those uploads carry on. When one ends, it finds room in the same way and is read back, or gets 429 with nothing applied. The bytes go to the checksummed scratch files of spilled state.
They still count as input, which bounds them.

**Wrong guess.** The first version relied on the scratch files' own limit, which leaves half of the disk's reserve. On a nearly full disk, one moved body then got `disk_full` for everyone's rows.
A body is now moved only if twice the reserve stays free.

**Test.** `a_slow_upload_makes_way_for_another_tokens_large_batch_and_is_still_applied_whole` in `testing/program/api/unfinished_requests.rs`.
In a run by hand, eight clients of five tokens sent batches of up to 19 MiB for 30 s, with pauses, and broke some off. The table held exactly the 151 that were acknowledged.

**Cost.** Unfinished bodies may take as much disk as the room for input, which is 256 to 512 MiB, and the scratch files keep up to 128 MiB of that for reuse. The large batch waits while they are written.
A gateway whose disk has less than twice its reserve free, which is 512 MiB on most disks, answers 429 as before. The uploads of administrators, and those at a server without a token, are never moved.

**What remained.** The 429 on a nearly full disk was at first taken for a refusal that the contract allows, but it is the same bug. Promise 7 lets what is too large be refused, and says that everything else carries on.
This batch is within every size limit, and is applied on the same disk once the upload has gone. Promise 5 allows backpressure under overload, but this gateway is idle, and one token can keep the refusal up for as long as it likes.
Nothing is lost, and smaller batches get in. No further fix has been tried.

**Review.** Eleven clients of six tokens sent batches of up to 20 MiB for 30 s, with pauses, and broke off about a third, at one process and at a cluster's gateway. Each acknowledged batch was there once and whole, and no other was.
Nothing hung, no charge remained, and the scratch file kept under 90 MiB. It has no name, so it goes with the process, but a purge does not overwrite what it held.
With the scratch file damaged, the moved upload got 503 and nothing of it was applied. With the folder missing, the large batch got 429 as before, and small batches went on.
Moved bodies of 63 MiB took the process to 116 MiB of its 256. A disk that hangs was not tried.
On file systems of 2 GiB and 128 MiB, each at five levels from over twice the reserve to just above it, 22 uploads stalled while another token sent small batches.
None of those got `disk_full`, and moved bodies took the free space to no less than about twice the reserve.

**The fix in 0.4.0.** (K29) An upload that cannot go to disk gives up its room among the bodies all the same, and [the tree of reservations](../one-tree-of-reservations.md) bounds it as input. The test is `a_slow_upload_makes_way_even_if_it_cannot_go_to_disk`.
