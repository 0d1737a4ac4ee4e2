"""A resend does not get its first answer if the table has been altered and the list of refused rows is long.

Promise (docs/reference/contract.md): a batch that is sent again gets the answer that it got the first time.

Steps: every other row of a batch of 10,000 is malformed, and is skipped. The table is made again with another type, and the batch is sent again.
Expected: the first answer. Seen: `already_applied`. The batch is not applied twice.
"""
from rig import *

server = Serve(workers=1)
must(server.addr, "CREATE TABLE t (n int)")
body = "n\n" + "1\nx\n" * 5000
deliver = lambda: send(server.addr, "t", body, "truck", 1, "?on_error=skip")
status, first = deliver()
assert first["accepted"] == 5000, status
must(server.addr, "DROP TABLE t; CREATE TABLE t (n text)")
status, second = deliver()
verdict(second.get("accepted") != 5000, f"the resend got {status} {str(second)[:200]}")
