"""Checks what the Python producer sends, and what it makes of answers that a real gateway seldom gives.

A gateway says `already_applied` only after a minute, so the answers are scripted. See `cluster/clients.rs`.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from deltaflow import Client, Failure, Producer

answers = []
bodies = []


class Gateway(BaseHTTPRequestHandler):
    def do_POST(self):
        bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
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

LONG_AGO = answer(409, {"error": {"code": "already_applied", "message": "long ago"}})
answers += ["", LONG_AGO, answer(200, {"time": 9})]
receipt = producer.insert("t", [{"a": 1}])
assert (receipt.time, receipt.duplicate, receipt.is_forgotten) == (9, True, True)

# There is no receipt if other rows may have had the sequence, or if the answer is something else.
named = Producer(Client(f"http://127.0.0.1:{server.server_port}"), "truck-7")
for sender, script in [(producer, [LONG_AGO]), (named, ["", LONG_AGO]), (producer, [answer(200, {"time": 9, "rows": []})])]:
    answers += script
    try:
        sender.insert("t", [{"a": 1}])
        raise AssertionError("a batch in doubt was acknowledged")
    except Failure as failure:
        assert failure.is_in_doubt and not answers


# A gateway that falls silent is left long before the usual 5 s, but only three times in a row.
class OftenSilent(Client):
    def request(self, connection, path, body, headers, timeout_s):
        attempts.append((timeout_s, self.url, headers["Deltaflow-Sequence"]))
        if len(attempts) % 2 == 0:
            silences.append(timeout_s + 0.001)
            raise TimeoutError
        return super().request(connection, path, body, headers, None)


attempts = []
silences = []
time.monotonic = lambda: sum(silences)
answers[:] = [APPLIED] * 5
hedger = Producer(OftenSilent([f"http://127.0.0.1:{server.server_port}{end}" for end in ["", "/"]]))
for _ in range(5):
    hedger.insert("t", [{"a": 1}])
assert [attempt[0] for attempt in attempts] == [5, 0.2, 10, 0.2, 10, 0.2, 10, 5, 10]
assert attempts[1][1] != attempts[2][1] and attempts[1][2] == attempts[2][2]
