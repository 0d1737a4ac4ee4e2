"""`SHOW SESSIONS` shows the parameters of a subscription over HTTP, and a value of purged rows.

Promise P136 (docs/operations/sessions.md, Constants): "A value that is erased from a table must not live on in a log",
and in the list of sessions "The values of parameters are never shown."

Steps: one client subscribes over HTTP to a query whose parameter is an e-mail address. Another sends a batch whose
`?defaults` has an address, and keeps its connection. Those rows are purged, and the sessions are listed. With CONTROL=1
the first address is a parameter of a statement of the PostgreSQL protocol, and the second is in the batch's body.

Expected: neither address is listed.
Seen: both are, in the column `query`.

Cause (read): crates/gateway/src/operations/sessions.rs lists an HTTP request with its whole query string, in
`WorkText::listed`.
"""

import http.client
import json
from urllib.parse import quote

import psycopg
from rig import Serve, must, verdict
from stresskit import CONTROL

server = Serve()
A = server.addr
must(A, "CREATE TABLE parcels (id int, email text)")
query = "SELECT id FROM parcels WHERE email = $1"
if CONTROL:
    reader = psycopg.connect(server.dsn, autocommit=True)
    reader.execute(query.replace("$1", "%s"), ["ada@example.com"])
else:
    reader = http.client.HTTPConnection(A, timeout=10)
    reader.request("GET", f"/v1/subscribe?query={quote(query)}&parameters={quote(json.dumps(['ada@example.com']))}")
    subscription = reader.getresponse()
    assert subscription.status == 200
sender = http.client.HTTPConnection(A, timeout=10)
options, body = (
    ("", "id,email\n1,grace@example.com\n")
    if CONTROL
    else ("?defaults=" + quote(json.dumps({"email": "grace@example.com"})), "id\n1\n")
)
sender.request("POST", "/v1/tables/parcels/rows" + options, body, {"Content-Type": "text/csv"})
assert json.load(sender.getresponse())["accepted"] == 1
must(A, "PURGE FROM parcels WHERE email = 'grace@example.com'")

shown = [value for row in must(A, "SHOW SESSIONS")["rows"] for value in row if "example.com" in str(value)]
verdict(shown, f"the sessions show: {shown}")
