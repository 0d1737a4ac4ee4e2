"""What history-08 and history-09 share: a subscriber that stays connected while workers are away."""

import json
import time
import urllib.request

from rig import Cluster, background, must, now_ms, send, until


def subscriber_through(shards, outage):
    """Runs `outage(cluster)` under a writer and a connected subscriber, starts every node again, and returns what ended the subscription, or None."""
    cluster = Cluster("--nodes", str(10 + 2 * shards), "--shards", str(shards), "--threads", "1", "--memory", "256MiB")
    must(
        cluster.addr,
        "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW v AS SELECT k % 3 AS k, count(*) FROM t GROUP BY 1",
    )
    complete, endings = [0], []

    def write():
        while True:
            send(cluster.addr, "t", "k\n1\n2\n3\n", timeout=5)
            time.sleep(0.2)

    def follow():
        for line in urllib.request.urlopen(f"http://{cluster.addr}/v1/subscribe?views=v"):
            message = json.loads(line)
            if "error" in message:
                endings.append(message)
            complete[0] = message.get("complete", complete[0])
        endings.append("the connection was closed")

    background(write)
    background(follow)
    time.sleep(5)
    assert complete[0] and not endings, endings
    outage(cluster)
    assert not endings, endings
    back = now_ms()
    assert cluster.command("up", timeout=60).returncode == 0
    until(lambda: endings or complete[0] > back, 30)
    assert endings or complete[0] > back, "the subscriber neither ended nor went on"
    return endings[0] if endings else None
