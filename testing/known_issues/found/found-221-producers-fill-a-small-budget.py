"""As many producers as are allowed under any budget do not fit in 256 MiB.

Promise (docs/reference/contract.md, 7): no request takes a process beyond its `--memory` by more than a tenth. The same page
gives room for 62,500 producers whatever the budget, and as many again for owners that have many.

Steps: under --memory 256MiB, 110,000 producers with long names send batches of one row in turn, with gaps between their sequences,
to a table that keeps its rows for a second. Half of them belong to owners that have a thousand each.

Expected: the process stays below 281 MiB.
Seen: 370 MiB after five batches from each producer, of which 236 MiB stay once the clients have gone. All 64 receipts of 62,500 producers take
160 MB by themselves. Receipts would have to be kept on disk, since a producer may be neither refused nor forgotten sooner.
"""
import asyncio, itertools, resource
from rig import *

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
PRODUCERS, CONNECTIONS, LIMIT_MIB = 110000, 2000, 281
REQUEST = (b"POST /v1/tables/t/rows HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nDeltaflow-Producer: %060d/%060d\r\n"
           b"Deltaflow-Sequence: %d\r\nContent-Length: 4\r\n\r\nk\n1\n")
server = Serve(memory="256MiB")
must(server.addr, "CREATE TABLE t (k int, at timestamptz DEFAULT now()) WITH (append_only = true, event_time = 'at', retention = '1 second')")
accepted, end = 0, time.time() + 120

async def connection(first):
    global accepted
    reader, writer = await asyncio.open_connection(*server.addr.split(":"))
    for turn, producer in itertools.product(range(64), range(first, PRODUCERS, CONNECTIONS)):
        if time.time() > end or server.watchdog.peak_mib > 370: break
        owner = producer if producer % 2 else producer // 2000 * 2
        writer.write(REQUEST % (owner, producer, turn << 40))
        answer = await reader.readuntil(b"}")
        accepted += b'"accepted"' in answer
    writer.close()

async def everyone(): await asyncio.gather(*map(connection, range(CONNECTIONS)))

asyncio.run(everyone()); time.sleep(10)
verdict(server.watchdog.peak_mib > LIMIT_MIB,
        f"after {accepted} batches the process peaked at {server.watchdog.peak_mib} MiB of 256, and holds {memory_mib(server.process.pid)} MiB when idle")
