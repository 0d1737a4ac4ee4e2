"""Checks what the Python producer sends, and what it makes of answers that a real gateway seldom gives.

A gateway says `already_applied` only after a minute, so the answers are scripted. See `cluster/clients.rs`.
"""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pyarrow
from deltaflow import Client, Producer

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
