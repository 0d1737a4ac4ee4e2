"""K53: clients that each keep to the gateway's limits take a server with no rows far beyond its budget.

Promise P64 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond its
`--memory` by more than a tenth". The known issues advise "512 MiB or more", and do not list this.

Steps: `serve --memory 512MiB` has two empty tables. Clients do six ordinary things, each until the server refuses more
or enough do it: they leave a cursor open, leave a COPY uncommitted, prepare an INSERT of 2,000 rows, subscribe, upload
a batch slowly, and send a statement slowly. Nothing is committed. With CONTROL=1 the clients of each kind leave before
the next kind comes.

Expected: new work is refused before the process passes 563 MiB.
Seen: each kind is refused only at its own limit, and together they pass the budget by far more than a tenth.

Cause (read): statement_memory.rs, transaction_memory.rs, request_memory.rs, arriving_bodies.rs and the readers' room in
crates/gateway/src each take a fraction of the whole budget, and none knows what the others hold.
"""

import resource
import socket
import time

import psycopg
from rig import Serve, must, say, verdict
from stresskit import CONTROL, peak

BUDGET_MIB = 512
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
server = Serve(memory=f"{BUDGET_MIB}MiB")
A = server.addr
must(
    A,
    "CREATE TABLE notes (id int, body text); CREATE TABLE pairs (a int, b int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pairs",
)


def prepare(n):
    client = psycopg.connect(server.dsn, autocommit=True)
    result = client.pgconn.prepare(
        b"s", ("INSERT INTO pairs VALUES " + ",".join(f"({i},{n})" for i in range(2000))).encode()
    )
    if result.status != psycopg.pq.ExecStatus.COMMAND_OK:
        raise psycopg.Error(result.error_message.decode())
    return client


def copy(n):
    client = psycopg.connect(server.dsn)
    with client.cursor().copy("COPY notes FROM STDIN") as lines:
        lines.write("".join(f"{i}\t{i:0500}\n" for i in range(4000)))
    return client


def cursor(n):
    client = psycopg.connect(server.dsn)
    client.execute(f"DECLARE c CURSOR FOR SELECT i, repeat(md5((i + {n})::text), 15) FROM generate_series(1, 4000) i")
    client.execute("FETCH 1 FROM c")
    return client


def upload(n):
    client = socket.create_connection(("127.0.0.1", 7070), timeout=2)
    body = b"id,body\n" + (b"1," + b"x" * 997 + b"\n") * 900
    client.sendall(
        b"POST /v1/tables/notes/rows HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\nContent-Length: %d\r\n\r\n"
        % (len(body) + 100)
        + body
    )
    client.settimeout(0.01)
    try:
        raise OSError(client.recv(100) or "closed")
    except TimeoutError:
        return client


def message(n):
    client = psycopg.connect(server.dsn, autocommit=True)
    text = b"INSERT INTO notes VALUES (1, '" + b"x" * 250_000
    with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as wire:
        wire.settimeout(2)
        wire.sendall(b"Q" + (len(text) + 100).to_bytes(4, "big") + text)
        wire.settimeout(0.005)
        try:
            raise OSError(wire.recv(200) or "closed")
        except TimeoutError:
            return client


def subscribe(n):
    client = socket.create_connection(("127.0.0.1", 7070), timeout=5)
    client.sendall(b"GET /v1/subscribe?views=total HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
    answer = client.recv(200)
    if not answer.startswith(b"HTTP/1.1 200"):
        raise OSError(answer)
    return client


held, most = [], 0
for begin, limit in [(cursor, 300), (copy, 100), (prepare, 100), (subscribe, 4000), (upload, 100), (message, 600)]:
    clients, refusal = [], "none"
    try:
        while len(clients) < limit:
            clients.append(begin(len(clients)))
    except (psycopg.Error, OSError) as error:
        refusal = " ".join(str(error).split())[:90]
    time.sleep(1)
    now = peak(server)
    most = max(most, now)
    say(f"{begin.__name__}: {len(clients)} clients, peak {now} MiB, refusal: {refusal}")
    if CONTROL:
        [client.close() for client in clients]
        time.sleep(3)
    else:
        held += clients
verdict(
    most > BUDGET_MIB * 1.1 or not server.running(),
    f"with no rows and a budget of {BUDGET_MIB} MiB the process took {most} MiB",
)
