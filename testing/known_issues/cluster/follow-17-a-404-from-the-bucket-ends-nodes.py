"""A few seconds of 404 `NoSuchBucket` on reads end workers, which tell the operator to restore a backup.

Promises P54 and P220 (docs/reference/contract.md, 6; docs/operations/cluster.md): after an outage that spares the disks
the cluster resumes by itself, and a cluster on a bucket keeps the same promises. P14: a passing read error costs
nothing.

Steps: a cluster keeps its log in a bucket behind a proxy, and a producer writes. For up to 8 s the proxy answers reads
with 404 `NoSuchBucket`, as one does that has lost a route. Nothing is lost in the bucket. With CONTROL=1 it answers
503.

Expected: the cluster waits, and goes on once the bucket answers again.
Seen: each worker that reads meanwhile exits with "segments/... is missing. It held acknowledged data ... Restore the
data folder from a backup." If both do, nothing answers until someone starts them. They then have every row, so
following that advice would lose all since the backup.

Cause (read): `Bucket::get` in crates/quorum/src/blobs/bucket.rs takes any 404 for a missing key, without looking at its
code, and `Log::while_needed` in crates/log/src/log.rs does not ask a second time.
"""

import http.server
import os
import time

from followkit import CONTROL, TOOLS, listens, spawn
from rig import SCRATCH, Cluster, background, must, say, send, until, verdict, view

os.makedirs(SCRATCH + "/s3/log")
spawn(
    "s3",
    TOOLS + "/bin/s3s-fs",
    "--access-key",
    "dummy",
    "--secret-key",
    "dummy",
    "--host",
    "127.0.0.1",
    "--port",
    "9001",
    SCRATCH + "/s3",
)
assert until(lambda: listens(9001), 20)
is_failing = False


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def forward(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if is_failing and self.command == "GET":
            status, headers, data = (
                503 if CONTROL else 404,
                [],
                b"<Error><Code>%s</Code></Error>" % (b"SlowDown" if CONTROL else b"NoSuchBucket"),
            )
        else:
            bucket = http.client.HTTPConnection("127.0.0.1:9001")
            bucket.request(self.command, self.path, body, dict(self.headers))
            answer = bucket.getresponse()
            status, headers, data = answer.status, answer.getheaders(), answer.read()
            bucket.close()
        self.send_response(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "date"):
                self.send_header(name, value)
        self.send_header("content-length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_DELETE = forward


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 500

    def handle_error(self, *_):
        pass


background(Server(("127.0.0.1", 9000), Proxy).serve_forever)
cluster = Cluster(
    "--bucket",
    "s3://log/c",
    "--threads",
    "1",
    "--memory",
    "256MiB",
    env=dict(
        AWS_ENDPOINT="http://127.0.0.1:9000",
        AWS_ALLOW_HTTP="true",
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummy",
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    ),
)
A = cluster.addr
must(A, "CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans")


def produce(batch):
    return until(
        lambda: send(A, "scans", "id\n" + "1\n" * 5000, "truck", batch, timeout=2)[0] == 200, 1 if is_failing else 60
    )


assert produce(0)
is_failing = True
batches = 1
end = time.time() + 8
while time.time() < end and len(cluster.dead()) < 2:
    produce(batches)
    batches += 1
    time.sleep(0.2)
time.sleep(1)
is_failing = False
has_resumed = until(lambda: view(A, "total")[0] == 200, 30)
dead = cluster.dead()
say(cluster.grep("is missing|Restore", 4))
assert cluster.command("up").returncode == 0 and all(produce(batch) for batch in range(batches))
assert view(A, "total", 60)[1]["rows"] == [[5000 * batches]]
verdict(
    dead or not has_resumed,
    f"30 s after the bucket came back, these nodes were dead: {dead}; views answered: {has_resumed}; no row was lost",
)
