"""A date that does not exist is read in another order, years away, and is not refused.

Promise P125 (docs/guides/files.md, "Dates and times"): a value is read as its writer meant it, or refused. "A value is
read as SQL reads it, unless it could mean something else."

Steps: batches have `31/04/27`, `29/02/27` and `31.06.27` in a date column, with no `date_order`. With CONTROL=1 they
have `dmy`.

Expected: they are refused. SQL refuses each, here and in PostgreSQL, and so is each sound date of such a file, such as
`30/04/27`.
Seen: they are stored as 2031-04-27, 2029-02-27 and 2031-06-27. With `--skip-bad-rows`, or from Kafka, only these rows
get in.

Cause (read): `TimeFormat::parse_date` in crates/scalar/src/text/time_format.rs tries the three orders, and takes a text
that is a date in just one of them for unambiguous, even if that one has a year of two digits first.
"""

from followkit import CONTROL
from rig import Serve, must, send, sql, verdict

A = Serve().addr
must(A, "CREATE TABLE bills (written text, due date)")
for date in ("31/04/27", "29/02/27", "31.06.27"):
    assert sql(A, f"SELECT '{date}'::date")[0] != 200
    send(A, "bills", f"written,due\n{date},{date}\n", query="?date_order=dmy" * CONTROL)
stored = must(A, "SELECT * FROM bills ORDER BY 1")["rows"]
verdict(stored, f"stored: {stored}")
