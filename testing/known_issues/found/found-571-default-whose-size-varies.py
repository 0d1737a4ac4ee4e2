"""A backlog of small records overruns the memory if the size of a column's default depends on the time or on chance.

Promise 7. Steps: under --memory 256MiB, a Kafka source catches up on 15,000 small records for a table whose default has
1 kB for each year since 2000. The table never has more than 100 rows.
Expected: the process stays within 281 MiB. Seen: it takes about 400 MiB, since the default is measured as of 1970.
"""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).parent.parent / "connectors"))
from rig import *
from common import Kafka, connector

RECORDS = 15_000
kafka, serve = Kafka(), Serve(memory="256MiB", workers=1)
kafka.create("events")
for number in range(RECORDS): kafka.send("events", {"id": number % 100}, flush=number == RECORDS - 1)
must(serve.addr, "CREATE TABLE t (id int PRIMARY KEY, c text DEFAULT repeat('x', (extract(year FROM now())::int - 2000) * 1000))")
must(serve.addr, f"CREATE SOURCE s INTO t FROM KAFKA (brokers = '{kafka.brokers}', topic = 'events')")
is_over = lambda: serve.watchdog.peak_mib > 281
until(lambda: is_over() or connector(serve.addr, "s")["offsets"] == [RECORDS], 60, 0.5)
verdict(is_over(), f"with --memory 256MiB the peak was {serve.watchdog.peak_mib} MiB")
