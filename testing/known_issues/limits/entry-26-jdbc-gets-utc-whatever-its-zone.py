"""A client that connects as JDBC does, in a zone other than UTC, gets a plain view's values in UTC (K26).

Steps: the first message names the zone Asia/Tokyo and the DateStyle ISO. The view has the day of 20:00 UTC.
Expected: the next day, as in PostgreSQL, or a refusal.
"""

import socket
import struct

from rig import Serve, must, verdict

must(Serve().addr, "CREATE VIEW v AS SELECT '2027-01-01 20:00+00'::timestamptz::date")
link = socket.create_connection(("127.0.0.1", 7071), 60)
replies = link.makefile("rb")


def exchange(kind, body):
    """Sends a message, and returns the last reply of each kind."""
    link.sendall(kind + struct.pack("!i", len(body) + 4) + body)
    found = {}
    while b"Z" not in found and b"E" not in found:
        kind, length = struct.unpack("!ci", replies.read(5))
        found[kind] = replies.read(length - 4)
    return found


greeting = exchange(b"", b"\0\3\0\0user\0deltaflow\0database\0deltaflow\0DateStyle\0ISO\0TimeZone\0Asia/Tokyo\0\0")
if b"E" in greeting:
    verdict(False, f"the connection is refused: {greeting[b'E']}")
day = exchange(b"Q", b"TABLE v\0")[b"D"][6:].decode()
verdict(day != "2027-01-02", f"05:00 on 2027-01-02 in the client's zone has the date {day}")
