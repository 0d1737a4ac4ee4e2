"""Live queries that begin together take a process far past its budget for a moment.

Promise (docs/reference/contract.md, 7): no request takes a process beyond its `--memory` by more than a tenth.

Steps: a table has 50,000 rows of 100 bytes, and the server has 256 MiB. Three roles with the default limits each subscribe to 25 different
queries at once: distinct rows, lists by group, and half of the rows. KINDS chooses each role's kind of query, as in KINDS=111.

Expected: the process stays below 281 MiB, and refuses or stops what does not fit.
Seen: it peaks at 370 to 415 MiB, and then settles at 180 MiB. No view is suspended. With lists alone it peaked at 790 MiB, and with either
of the other kinds alone it kept its budget. Release 0.1.0 peaked at 469 MiB. The cause has not been found.
"""
from rig import *
from urllib.parse import quote

OWNER = "the-owners-token-for-this-test"
server = Serve(token=OWNER, memory="256MiB", workers=1); addr = server.addr
def run(text): return must(addr, text, token=OWNER)
run("CREATE TABLE t (id int PRIMARY KEY, k int, body text)")
run("INSERT INTO t SELECT g, g % 1000, md5(g::text) || repeat('x', 60) FROM generate_series(1, 50000) g")
run("CREATE MATERIALIZED VIEW v AS SELECT id, body FROM t")
run("CREATE MATERIALIZED VIEW lists AS SELECT k, string_agg(body, '' ORDER BY id) FROM t GROUP BY k")
QUERIES = ["SELECT count(*) FROM (SELECT DISTINCT body || '{n}' b, id + {n} FROM v) z",
           "SELECT count(*) FROM (SELECT k, string_agg(body || '{n}', '' ORDER BY id) s FROM t GROUP BY k) z WHERE length(s) > {n}",
           "SELECT id, body || '{n}' FROM v WHERE id % 2 = 0"]

answered = []
def subscribe(query, token):
    connection = http.client.HTTPConnection(addr, timeout=100)
    try:
        connection.request("GET", "/v1/subscribe?query=" + quote(query), headers={"Authorization": "Bearer " + token})
        response = connection.getresponse(); answered.append(response.status)
        while response.readline(): pass
    except (OSError, http.client.HTTPException): pass

for role, kind in enumerate(os.environ.get("KINDS", "012")):
    run(f"CREATE ROLE r{role} LOGIN; GRANT SELECT ON t, v TO r{role}")
    token = run(f"CREATE TOKEN t{role} FOR ROLE r{role}")["rows"][0][-1]
    for n in range(25): background(subscribe, QUERIES[int(kind)].format(n=25 * role + n), token)
until(lambda: len(answered) == 75, 60); time.sleep(2)
verdict(server.watchdog.peak_mib > 281, f"the process peaked at {server.watchdog.peak_mib} MiB of 256, with {len(answered)} subscriptions answered")
