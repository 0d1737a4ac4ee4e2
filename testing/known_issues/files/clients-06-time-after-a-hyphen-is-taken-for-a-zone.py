"""A timestamp such as 2027-01-03-09:30:00 or 20270103-093000 is stored as midnight.

Promises: P125, "A value in a file, batch or record is read as its writer meant it, or refused with the cause"; P29,
"SQL means what it does in PostgreSQL ... and anything else is refused and never ignored".

Steps: load times with a hyphen between the date and the time of day into a `timestamp` column. Those are the forms of
`date +%F-%T`, of `date +%Y%m%d-%H%M%S` and of the FIX protocol. With CONTROL=1 a space or a T takes the hyphen's place.

Expected: 09:30, or a refusal. PostgreSQL refuses each of these texts.
Seen: exit status 0, and 00:00:00. It happens to every time before 16:00, and later ones are refused. So a file of one
morning loads whole, and --skip-bad-rows keeps just the wrong rows of a day. A cast and COPY do the same.

Cause: `Cursor::timestamp` in crates/scalar/src/text/datetime.rs reads `-09:30:00` directly after the date as an offset
from UTC, which a `timestamp` ignores. A `timestamptz` comes out right by accident, since midnight at -09:30 is 09:30 in
UTC.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE scans (written text, at timestamp)")
texts = (
    ["2027-01-03 09:30:00", "20270103T093000"]
    if os.environ.get("CONTROL")
    else ["2027-01-03-09:30:00", "20270103-093000", "20270103-09:30:00"]
)
for number, text in enumerate(texts):
    say(text, load(A, "scans", write(f"{SCRATCH}/{number}.csv", f"written,at\n{text},{text}\n")))
stored = dict(must(A, "SELECT written, at::text FROM scans")["rows"])
verdict(any(at != "2027-01-03 09:30:00" for at in stored.values()), f"stored: {stored}")
