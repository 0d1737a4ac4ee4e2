"""A client of `views=*` that is connected while a view is created, and later resumes, gets that view's changes without its content.

Promise (docs/reference/contract.md): the changes that a subscriber is sent add up to each of its views.

Steps: subscribe to `*`, create a view, and read on. Then insert a row, and resume from the last complete time.
Expected: 410, or no line for the new view. Seen: 200, and the client's copy of that view has a row with -1 copies.
"""
import sys, os
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../access"))
from rig import *
from access_lib import Subscription

addr = Serve(workers=1).addr
must(addr, "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW old AS TABLE t")
first = Subscription(addr, views="*")
first.until(view(addr, "old", 60)[1]["time"])
must(addr, "CREATE MATERIALIZED VIEW new AS SELECT count(*) FROM t")
if not first.until(view(addr, "new", 60)[1]["time"] + 300): verdict(False, f"the subscription ended: {first.error}")
first.close()
stamp = must(addr, "INSERT INTO t VALUES (1)")["time"]
second = Subscription(addr, views="*", after=first.complete)
if not second.until(stamp): verdict(False, f"the client is told to start again: {second.error}")
changes = [line["changes"] for line in second.lines if line.get("view") == "new"]
verdict(any(diff < 0 for line in changes for diff, _ in line), f"the changes to the new view were {changes}")
