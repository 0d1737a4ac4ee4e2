"""Pays through the Python client, and follows the sum. Takes a token and the gateways. See `cluster/clients.rs`."""

import select
import sys

import pandas
from deltaflow import Client, Failure, LiveQuery, Producer

client = Client(sys.argv[2:], token=sys.argv[1])
producer = Producer(client)
SUM = "SELECT count(*), sum(amount)::bigint AS total FROM payments WHERE payer = $1"

try:
    producer.insert("payments", [{"payer": "python", "amount": "much"}])
    raise AssertionError("a malformed row was accepted")
except Failure as failure:
    assert (failure.status, failure.code) == (422, "bad_row")
try:
    Producer(client, date_order="dmy", epoch_unit="days").insert("payments", [{"payer": "python"}])
    raise AssertionError("an unknown unit was accepted")
except Failure as failure:
    assert "epoch_unit must be one of" in str(failure)
assert client.sign_token(SUM, ["python"]).count(".") == 2

with LiveQuery(client, SUM, ["python"]) as live:
    assert next(iter(live)) == [{"count": 0, "total": None}]
    # The first frame is too large for one batch.
    receipts = producer.insert_frame("payments", pandas.DataFrame({"payer": "python", "amount": [0] * 100_001}))
    count = sum(receipt.accepted for receipt in receipts)
    total = 0
    assert (len(receipts), count) == (2, 100_001)
    while not select.select([sys.stdin], [], [], 0)[0]:
        rows = [{"payer": "python", "amount": count}]
        receipt = producer.insert("payments", rows) if count % 2 else producer.insert_frame("payments", pandas.DataFrame(rows))[0]
        total += count
        count += 1
        assert live.rows(at_least=receipt.time) == [{"count": count, "total": total}]
        print(receipt.time, flush=True)
    assert live.openings == 1 and live.staleness_s < 60
