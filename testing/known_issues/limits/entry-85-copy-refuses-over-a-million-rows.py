"""COPY fails beyond a million rows (K85).

Expected: all 1,100,000 rows are stored.
"""

import psycopg
from connectkit import session
from rig import Serve, verdict

db = session(Serve(memory="4GiB"))
db.execute("CREATE TABLE t (n int)")
try:
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\n" for n in range(1_100_000)))
except psycopg.errors.ProgramLimitExceeded as error:
    verdict(True, f"COPY of 1,100,000 numbers fails: {error}")
[(count,)] = db.execute("SELECT count(*) FROM t")
verdict(count != 1_100_000, f"COPY stored {count} rows")
