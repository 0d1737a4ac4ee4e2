# What idle shards cost

**Problem.** Ten shards with Marrow's views and no input took 1.5 to 1.9 cores in their twenty workers, at ten ticks a second on a crowded machine. The goal is 0.5.

**How we knew.** In a profile, the operators' thread had 5%, the collector 27% and the async thread 63%, of which the kernel had 19 and Tokio 11.
Each tick has about five rounds, and in each a worker sends to 18 others and hears from 18. So most of the cost follows the messages, and not the empty payloads in them, as we had assumed.

| option | |
| --- | --- |
| **A message names its empty channels, without payloads.** | Taken. |
| **Channels are sorted, so twins send the same bytes, and the second copy is not decoded.** | Taken. It also spares the collector a wake-up. |
| **The collector counts the channels at each time**, and no longer visits 700 of them after each message. | Taken. |
| One frontier for each round, with a list of what lags | Not built. It saves bytes but no message, and a view that is installed at a tick after its round was sent would be covered by mistake. |
| Empty messages wait, and go with the next tick's | Not built. It saves four messages in five, but idle views would be half a second old. |
| Only one twin sends empty messages promptly | Not built. It saves up to half, but the loss of a replica would no longer cost nothing. |

**Result.** The first three together took 1.47 cores to 1.33, in one run of both clusters side by side. They were not timed apart. **The goal is missed.**

To reach it, a tick in which no shard has rows or timers due must end after one round. Each shard would have to promise in that round that it sends nothing later unless it receives something.
