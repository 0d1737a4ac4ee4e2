"""One instant with an offset is stored as two different times in a `timestamp` column, according to the batch's format.

Promises: P174, "A batch means the same in NDJSON, CSV and Arrow"; P125, "read as its writer meant it, or refused with
the cause".

Steps: the same aware datetime, 14:00 at +01:00, goes into a `timestamp` column by the Python client's `insert`
(NDJSON), by its `insert_frame` (Arrow), and by `load` of a CSV file and of a Parquet file that pyarrow wrote from one
table. With CONTROL=1 the column is a `timestamptz`.

Expected: one time from all four, or a refusal.
Seen: 14:00 from NDJSON and CSV, and 13:00 from Arrow and Parquet. The API prints the first as "2027-01-03T14:00:00Z",
an instant that nobody sent. psycopg stores 13:00 for the same datetime. If the column is an event time, `lateness` and
windows are off by the offset.

Cause: `WrittenDateTime::word` in crates/scalar/src/text/datetime.rs ignores the offset for a `timestamp`, as a literal
in SQL must, and `TimeFormat::parse_date` in time_format.rs does not count that as a doubt. `Cells::convert` in
crates/codec/src/decode/arrow/convert.rs takes the time in UTC.
"""

import datetime
import os

import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytz
from clientskit import load
from deltaflow import Client, Failure, Producer
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
producer = Producer(Client("http://" + A))
must(A, f"CREATE TABLE scans (way text, at {'timestamptz' if os.environ.get('CONTROL') else 'timestamp'})")
at = datetime.datetime(2027, 1, 3, 14, tzinfo=pytz.FixedOffset(60))


def frame(way):
    return pyarrow.table({"way": [way], "at": [at]})


for attempt in (
    lambda: producer.insert("scans", [{"way": "NDJSON", "at": at}]),
    lambda: producer.insert_frame("scans", frame("Arrow")),
):
    try:
        attempt()
    except Failure as error:
        say("refused:", error)
pyarrow.csv.write_csv(frame("CSV"), SCRATCH + "/scans.csv")
pyarrow.parquet.write_table(frame("Parquet"), SCRATCH + "/scans.parquet")
for name in ("scans.csv", "scans.parquet"):
    say(name, load(A, "scans", f"{SCRATCH}/{name}"))
stored = dict(must(A, "SELECT way, at FROM scans ORDER BY way")["rows"])
verdict(len(set(stored.values())) > 1, f"{at.isoformat()} was stored as {stored}")
