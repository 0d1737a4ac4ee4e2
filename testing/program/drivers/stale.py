"""Checks that a live query says that its source is paused. Takes a gateway. See `cluster/clients.rs`."""

import math
import sys

from deltaflow import Client, LiveQuery

with LiveQuery(Client(sys.argv[1:]), "SELECT count(*) FROM scans") as live:
    live.rows()
    assert live.is_stale and live.staleness_s == math.inf
