"""Thousands of HTTP requests that stop in their headers overrun a small budget.

Promise 7. Steps: under --memory 256MiB and with no token, 4,000 clients each send 70 kB of a request's headers and stop.
Expected: at most 281 MiB. Seen: 340 MiB or more.
"""
import resource, socket
from rig import *

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
serve = Serve(memory="256MiB")
clients = []
for _ in range(4_000):
    clients.append(socket.create_connection(("127.0.0.1", 7070), timeout=30))
    clients[-1].sendall(b"GET /v1/head HTTP/1.1\r\nPadding: " + b"x" * 70_000)
verdict(until(lambda: serve.watchdog.peak_mib > 281, 10), f"the peak was {serve.watchdog.peak_mib} MiB under --memory 256MiB")
