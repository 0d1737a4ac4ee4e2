"""A time in China's `CST` is stored 14 hours off, though `IST` is refused for having several meanings.

Promise P125 (docs/guides/files.md, "Dates and times"): "A value is read as SQL reads it, unless it could mean something
else. Then its row is malformed".

Steps: a batch has 14:00 as `strftime('%Z')` writes it in Shanghai, Taipei and Manila. With CONTROL=1 it has `%z`.

Expected: each is stored as the moment that was written, or is refused as `IST` is.
Seen: all are accepted as American zones, and are 14 or 16 hours off.

Cause (read): `DateFields` in crates/scalar/src/text/spellings.rs doubts only `IST` and POSIX offsets.
"""

import datetime

import pytz
from followkit import CONTROL
from rig import Serve, must, send, verdict

A = Serve().addr
must(A, "CREATE TABLE scans (zone text, at timestamptz)")
meant = {
    zone: pytz.timezone(zone).localize(datetime.datetime(2027, 1, 3, 14))
    for zone in ("Asia/Shanghai", "Asia/Taipei", "Asia/Manila")
}
for zone, at in meant.items():
    send(A, "scans", f"zone,at\n{zone},{at.strftime('%F %T %z' if CONTROL else '%F %T %Z')}\n")
stored = must(A, "SELECT zone, extract(epoch FROM at)::int FROM scans")["rows"]
off = {
    f"{zone} ({meant[zone].tzname()})": (at - meant[zone].timestamp()) / 3600
    for zone, at in stored
    if at != meant[zone].timestamp()
}
verdict(off, f"hours by which the stored times are off: {off}")
