"""The Python producer turns numbers and booleans inside `jsonb` into strings, and pandas' `NaT` into text.

Promise P199 (clients/python/README.md, CHANGELOG.md): neither library sends a value that would be lost. P125: a value
is read as its writer meant it, or refused.

Steps: `Producer.insert` gets a row with numpy's numbers and a Decimal in a `jsonb` column, as rows from pandas or
psycopg have, and pandas' `NaT` in a text column. With CONTROL=1 it gets Python's own numbers, and None.

Expected: the values are stored as numbers, a boolean and a null, or `insert` raises an error.
Seen: `{"fragile": "True", "items": "3", "price": "9.5"}`, so `details @> '{"fragile": true}'` finds nothing, and `NaT`
as text.

Cause (read): `to_json` in clients/python/deltaflow/client.py writes `str(value)` for any type that `json` does not
know, at any depth.
"""

import os
import subprocess
import sys

from followkit import CONTROL, TOOLS
from rig import Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE parcels (id int, details jsonb, signed text)")
plain = """[{"id": 1, "details": {"fragile": True, "items": 3, "price": 9.5}}, {"id": 2, "signed": None}]"""
usual = """[{"id": 1, "details": {"fragile": numpy.True_, "items": numpy.int64(3), "price": Decimal("9.5")}}, {"id": 2, "signed": pandas.NaT}]"""
subprocess.run(
    [
        TOOLS + "/frames/bin/python",
        "-B",
        "-c",
        f"""
import numpy, pandas
from decimal import Decimal
from deltaflow import Client, Producer
for row in {plain if CONTROL else usual}:
    try: Producer(Client("http://{A}")).insert("parcels", [row])
    except (TypeError, ValueError) as error: print("refused:", error)""",
    ],
    check=True,
)
wrong = must(
    A,
    """SELECT * FROM parcels WHERE details <> '{"fragile": true, "items": 3, "price": 9.5}' OR signed IS NOT NULL ORDER BY 1""",
)["rows"]
verdict(wrong, f"rows with changed values: {wrong}")
