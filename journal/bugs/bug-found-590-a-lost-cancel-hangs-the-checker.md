# A cancel request that is never sent leaves a client of the history checker waiting for ever

**This was a flaw of the checker.** No fault of the engine was found.

**How it showed.** On 869b8a12, `testing/promises/run --shape serve --seed 895 --seconds 150 --rate 12000 --memory 256MiB --ddl-every 2` failed `recover`: a client was still waiting three minutes after the last fault.
That client was the `Auditor`. Every other client finished, and every other check held.

**Cause.** The auditor leaves `SUBSCRIBE` after 3 s. psycopg then tries once, for 5 s, to cancel the statement over a new connection. Whether or not that worked, it discards rows until the statement ends, which a subscription never does.
The auditor subscribed at 110.5 s, and the fault `no-files` kept the server from accepting connections from 112.4 s to about 119.5 s. So the whole attempt fell within the fault.
By default the client first asks for TLS and waits for the answer, so it gave up before it had sent the cancel request. The checker hides psycopg's warning about that.

**Evidence.** The run took no stacks, so its cause is inferred from those times and from a small reproduction. That leaves a subscription in the same way, one second after the server's limit on open files has been lowered.

| case | result |
| --- | --- |
| The fault lasts 7 s. | The cancellation times out, and the client stays in psycopg's loop. It still receives about ten rows a second, and a second cancel request ends the subscription. |
| The same on dcd3ce08. | The same, so the later fixes did not cause it. |
| The fault lasts 3 s. | The subscription ends. |
| The fault lasts 7 s, with `sslmode=disable`, so that the request is sent at once. | The cancellation times out, but the server obeys the request once it can accept the connection, and the subscription ends. |

**Fix.** The auditor's one cancel request no longer has a timeout. It does not simply close the connection, since `recover` would then miss a server that ignores a cancel request.

**Test.** There is none in the project, whose tests do not run the checker. [The edit was checked](../edits-to-fault-tests.md#the-auditors-cancel-request) against a real server, on which the old auditor hangs and the new one does not.
Seed 895 then passed, but a seed does not fix the timing, so that run may not have met the race.
