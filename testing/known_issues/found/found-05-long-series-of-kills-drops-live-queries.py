"""Kills from outside that go on for two minutes drop every live query, so a subscriber cannot resume.

Promise (docs/reference/live-queries.md): a subscription to a live query resumes from a time within its last minute.

Steps: a subscriber resumes after each restart of a server, which is killed every three seconds.
Expected: it can always resume. Seen: after two minutes the server blames the live queries for its deaths, and the subscriber gets 410.
"""
from rig import *

server = Serve(workers=1)
must(server.addr, "CREATE TABLE t (n int)")
after = ""
while time.time() < STARTED + 150:
    connection = http.client.HTTPConnection(server.addr, timeout=60)
    connection.request("GET", "/v1/subscribe?query=TABLE+t" + after)
    response = connection.getresponse()
    if response.status == 410: verdict(True, f"after {time.time() - STARTED:.0f} s the subscriber got {response.read()}")
    end = time.time() + 3
    while response.status == 200 and time.time() < end and (line := response.readline()):
        if "complete" in (line := json.loads(line)): after = f"&after={line['complete']}"
    server.kill()
    assert server.start(), server.tail()
verdict(False, "the subscriber could always resume")
