"""With no flags, any local user can do anything (K33).

Steps: root starts the server, and the user `nobody` drops a table.
Expected: the statement is refused.
"""

import os
import pwd

from rig import Serve, must, sql, verdict

A = Serve().addr
must(A, "CREATE TABLE t (n int)")
os.seteuid(pwd.getpwnam("nobody").pw_uid)
status, answer = sql(A, "DROP TABLE t", 60)
os.seteuid(0)
verdict(status == 200, f"another user's DROP TABLE gets {status} {answer}")
