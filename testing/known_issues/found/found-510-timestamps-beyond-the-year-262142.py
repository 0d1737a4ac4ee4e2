"""A timestamp that is moved past the year 262,142, in steps of a century or less, stops at that year's last day.

Promise 2 says that an error never yields a wrong answer. Steps: add 100 years to the year 199,000 700 times, in a recursion.
Expected: the year 269,000, as in PostgreSQL, or an error. Seen: the year 262,142.
"""
from rig import *

serve = Serve()
status, answer = sql(serve.addr, """
    WITH RECURSIVE r (n, at) AS (
        SELECT 0, timestamp '199000-01-01' UNION ALL SELECT n + 1, at + interval '100 years' FROM r WHERE n < 700)
    SELECT max(at)::text FROM r""")
verdict(status == 200 and "269000-01-01" not in str(answer), str(answer))
