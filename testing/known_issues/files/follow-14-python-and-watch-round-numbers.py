"""Python's `LiveQuery` and `deltaflow watch` show other numbers than the view has.

Promises P198 and P205: a `LiveQuery` "always holds a whole answer of one time", and `watch` shows the view. The
TypeScript client keeps such numbers whole (P200).

Steps: a view has a `jsonb` with an amount of 22 digits, and 200 doubles. `LiveQuery` and `watch` follow it. With
CONTROL=1 the amount is short and the doubles are halves.

Expected: the digits that `GET /v1/views` gives.
Seen: both round the amount, and `watch` shows about one double in ten with another last digit.

Cause (read): `LiveQuery._follow` in clients/python/deltaflow/live.py parses fractions as floats. `watch` parses lines
with `serde_json` without its features `arbitrary_precision` and `float_roundtrip`.
"""

import random
import re
import subprocess
import time

from deltaflow import Client, LiveQuery
from followkit import CONTROL
from rig import BIN, Serve, must, say, verdict, view

random.seed(1)
amount = "12.25" if CONTROL else "1234567890123456789.25"
doubles = [number + 0.5 if CONTROL else random.random() * 1000 for number in range(200)]
A = Serve().addr
must(
    A,
    f"""CREATE TABLE bills (details jsonb); INSERT INTO bills VALUES ('{{"amount": {amount}}}');
            CREATE TABLE rates (rate float8); INSERT INTO rates VALUES {", ".join(f"('{it!r}')" for it in doubles)};
            CREATE MATERIALIZED VIEW all_bills AS TABLE bills; CREATE MATERIALIZED VIEW all_rates AS TABLE rates""",
)
assert sorted(rate for (rate,) in view(A, "all_rates")[1]["rows"]) == sorted(doubles)


def watched(name):
    process = subprocess.Popen([BIN, "watch", name, "--http", A], stdout=subprocess.PIPE, text=True)
    time.sleep(3)
    process.terminate()
    return process.communicate()[0]


in_python = LiveQuery(Client("http://" + A), "SELECT details FROM bills").rows(timeout_s=30)[0]["details"]["amount"]
bills, rates = watched("all_bills"), watched("all_rates")
say(bills, rates[:300])
shown = {float(it) for it in re.findall(r"\d+\.\d+", rates)}
assert "amount" in bills and shown & set(doubles)
faults = [f"Python has {in_python} for {amount}"] * (str(in_python) != amount) + ["watch rounds the amount"] * (
    amount not in bills
)
faults += [f"watch changes {len(set(doubles) - shown)} of 200 doubles"] * bool(set(doubles) - shown)
verdict(faults, "; ".join(faults) or "every number is shown as it is")
