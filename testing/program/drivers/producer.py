"""Checks what the Python producer sends, and what it makes of answers that a real gateway seldom gives.

A gateway says `already_applied` only after a minute, so the answers are scripted. See `cluster/clients.rs`.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pyarrow
from deltaflow import Client, Failure, Producer

answers = []
bodies = []
origins = []


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self):
        bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        origins.append((self.headers["Deltaflow-Producer"], self.headers["Deltaflow-Sequence"]))
        self.wfile.write(answers.pop(0).encode())

    do_GET = do_POST


def answer(status, body):
    text = json.dumps(body)
    return f"HTTP/1.0 {status} Status\r\nContent-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}"


server = HTTPServer(("127.0.0.1", 0), Gateway)
threading.Thread(target=server.serve_forever, daemon=True).start()
producer = Producer(Client(f"http://127.0.0.1:{server.server_port}"))
APPLIED = answer(200, {"time": 7, "accepted": 1, "refused": [], "duplicate": False})

answers += [APPLIED]
producer.insert("t", [{"a": bytearray(b"abc"), "b": memoryview(b"abc")}])
assert json.loads(bodies.pop()) == {"a": "\\x616263", "b": "\\x616263"}
try:
    producer.insert("t", [{"a": object()}])
    raise AssertionError("the description of an object was sent")
except TypeError:
    pass

# Answers that are cut off within their headers are no answers.
answers += ["HTTP/1.1 200 OK\r\n", "HTTP/1.1 409 Conflict\r\n", APPLIED]
assert producer.insert("t", [{"a": 1}]).time == 7

answers += [answer(409, {"error": {"code": "already_applied", "message": "long ago"}}), answer(200, {"time": 9})]
receipt = producer.insert("t", [{"a": 1}])
assert (receipt.time, receipt.duplicate, receipt.is_forgotten) == (9, True, True)

# A batch that is too large goes in parts, and in the same ones when a later run finds its sequence used by the first.
frame = pyarrow.table({"n": range(1_000), "note": pyarrow.array(["x"] * 1_000).dictionary_encode()})
for status, code in [(413, "too_large"), (409, "sequence_conflict")]:
    producer.name, producer.next_sequence = "p", 7
    answers += [answer(status, {"error": {"code": code, "message": ""}})] + [APPLIED] * 4
    assert len(producer.insert_frame("t", frame)) == 4 and producer.next_sequence == 8
    assert origins[-5:] == [("p", "7"), ("p", "7"), ("p-parts", "700000"), ("p-parts", "700001"), ("p-parts", "700002")]
    assert pyarrow.concat_tables(pyarrow.ipc.open_stream(body).read_all() for body in bodies[-4:]).to_pydict() == frame.to_pydict()


def insert_again(*scripted):
    """The receipts for the same frame under the same sequence, which must take just these answers."""
    producer.next_sequence = 7
    answers.extend(scripted)
    origins.clear()
    receipts = producer.insert_frame("t", frame)
    assert not answers
    return receipts


TOO_LARGE = answer(413, {"error": {"code": "too_large", "message": ""}})
CONFLICT = answer(409, {"error": {"code": "sequence_conflict", "message": ""}})
LATE = answer(422, {"error": {"code": "too_late", "message": "", "rows": [{"row": row} for row in range(250)]}})
FORGOTTEN = [answer(409, {"error": {"code": "already_applied", "message": ""}}), answer(200, {"time": 9})]

# A part whose rows are all late keeps out no other, and a later run sends the others under the same sequences.
for whole, first in [(TOO_LARGE, LATE), (CONFLICT, CONFLICT)]:
    receipts = insert_again(whole, first, APPLIED, APPLIED, LATE)
    assert [len(receipt.refused) for receipt in receipts] == [250, 0, 0, 250] and receipts[-1].time == 7
    assert origins == [("p", "7")] * 3 + [("p-parts", "700001"), ("p-parts", "700002")]
for refusal in [LATE, CONFLICT]:
    try:
        insert_again(TOO_LARGE, *[refusal] * 4)
        raise AssertionError("a batch of which no part was applied was acknowledged")
    except Failure:
        assert not answers

# If a batch's receipt is forgotten, the other parts are sent only if the second one shows that the batch was divided.
assert len(insert_again(*FORGOTTEN, APPLIED)) == 1 and len(pyarrow.ipc.open_stream(bodies[-1]).read_all()) == 0
assert len(insert_again(*FORGOTTEN, CONFLICT, *FORGOTTEN, CONFLICT, APPLIED, APPLIED, APPLIED)) == 4
assert origins[-3:] == [("p-parts", "700000"), ("p-parts", "700001"), ("p-parts", "700002")]
