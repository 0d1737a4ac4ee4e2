"""Creates careless views beside Marrow's 600, and reports how old the answers of the 600 become.

This script starts the engine, kills any process that passes its budget by a tenth, and crashes the workers. The load
comes from another machine, and checks the answers of the 600 when it ends:

    python3 bench/scripts/careless_views.py --memory 4096 -- serve --workers 4 --http HOST:7070 --insecure
    deltaflow bench --http HOST:7070 --rate 400000 --seconds 500       # on the other machine

For a cluster on several machines, run the script on each, with `--silent` on all but one. They crash their own workers
at the same moment, which must be after the views have run alone:

    python3 bench/scripts/careless_views.py --memory 4096 --crash-at UNIX_SECONDS -- cluster --nodes 12 --threads 4 \\
        --insecure --name trial --machines A,B,C
"""

import argparse
import contextlib
import http.client
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

ZOO_TABLE = "CREATE TABLE {t} (k int, hub int, s text, at timestamptz)"
ZOO_ROWS = (
    "INSERT INTO {t} SELECT i, i % 10, 'p' || lpad((i::bigint * 7919 % 1000003)::text, 9, '0'),"
    " now() - i % 9000 * interval '1 millisecond' FROM generate_series({first}, {last}) i"
)
PAIRS = "{t} a JOIN {t} b USING (hub)"
ROWS_PER_INSERT = 20_000


@dataclass
class Case:
    """A view over a table `{t}` of its own, which gets `rows` at first and `trickle` more five times a second."""

    query: str
    rows: int
    trickle: int = 0
    # The first value of the view's first row, where that is known.
    answer: int | None = None


CASES = {
    "join_condition": Case("SELECT count(*) FROM {t} a JOIN {t} b ON md5(repeat(a.s || b.s, 500)) < '0001'", 5000),
    "series": Case("SELECT count(DISTINCT g) FROM {t}, generate_series(1, k::bigint * 1000000000) g", 10),
    "recursion_wide": Case(
        "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT n * 10 + hub FROM r, {t} WHERE n < 1000000000000000)"
        " SELECT count(*) FROM r",
        10,
    ),
    "recursion_paths": Case(
        "WITH RECURSIVE r (hub, path) AS (SELECT 0, '0' UNION ALL"
        " SELECT t.k % 7, path || '>' || t.k FROM r JOIN {t} t ON t.hub % 7 = r.hub) SELECT count(*) FROM r",
        30,
    ),
    "recursion_text": Case(
        "WITH RECURSIVE r (p) AS (SELECT s FROM {t} UNION SELECT p || repeat('x', 1000) FROM r) SELECT count(*) FROM r",
        10,
    ),
    "window_frame": Case(
        "SELECT max(m) FROM (SELECT min(s) OVER (ORDER BY k ROWS BETWEEN 40000 PRECEDING AND 40000 FOLLOWING) m"
        " FROM {t}) x",
        100_000,
    ),
    "wide_map": Case("SELECT count(DISTINCT repeat(s, 10000)) FROM {t}", 100_000, answer=100_000),
    "string_agg": Case(
        f"SELECT max(length(x)) FROM (SELECT string_agg(b.s, ',' ORDER BY b.s) x FROM {PAIRS} GROUP BY a.k) y",
        60_000,
        answer=6000 * 11 - 1,
    ),
    "hop": Case(
        "SELECT window_start, count(*) FROM HOP({t}, at, '1 second', '24 hours') GROUP BY window_start, window_end",
        50_000,
    ),
    "hot_self_join": Case(f"SELECT a.k, b.k AS other FROM {PAIRS}", 100_000),
    "self_join_top": Case(f"SELECT a.k, b.k AS other FROM {PAIRS} ORDER BY a.at - b.at DESC LIMIT 50", 100_000),
    "self_join_window": Case(
        f"SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY a.k ORDER BY b.at) r, b.k FROM {PAIRS}) x"
        " WHERE r = k",
        100_000,
    ),
    "now_value": Case("SELECT hub, avg(now() - at) FROM {t} GROUP BY hub", 1_000_000),
    "numeric": Case("SELECT sum(power(1.0001::numeric + k / 1e9, 20000.5)) FROM {t}", 20_000),
    "like": Case(
        "SELECT count(*) FROM {t} WHERE repeat(left(s, 1), 120000) LIKE '%' || repeat('p', 60000) || '_x%' || s",
        2000,
        answer=0,
    ),
    "slow_stream": Case("SELECT hub, count(*) FILTER (WHERE md5(repeat(s, 9000)) < '8') FROM {t} GROUP BY 1", 0, 8000),
    "slow_scans": Case(
        "SELECT hub_id, count(*) FILTER (WHERE md5(repeat(parcel_id::text, 1800)) < '8') FROM scans GROUP BY 1", 0
    ),
    "longest_waits": Case("SELECT k, now() - at AS waiting FROM {t} ORDER BY at LIMIT 10", 2_000_000, 1),
    "above_average": Case("SELECT count(*) FROM {t} WHERE k > (SELECT avg(k) FROM {t})", 1_000_000, 1),
    "join_order": Case(
        "SELECT count(*) FROM {t} p JOIN {t} a ON a.k = p.k JOIN {t} b ON b.k = p.k * 7 % 50000 WHERE a.hub = b.hub",
        50_000,
        answer=10_000,
    ),
    "late_semi_join": Case(
        "SELECT count(*) FROM {t} a JOIN {t} b ON b.k % 100 = a.k % 100 WHERE a.k IN (SELECT k FROM {t} WHERE k < 2)",
        500_000,
        answer=10_000,
    ),
    "late_inner_join": Case(
        "SELECT count(*) FROM {t} a LEFT JOIN {t} b ON b.k % 100 = a.k % 100 JOIN {t} w ON w.k = a.k WHERE w.k < 2",
        500_000,
        answer=10_000,
    ),
}


class Client:
    """Calls one gateway."""

    def __init__(self, address):
        self.address = address

    def call(self, path, body=None, timeout=120):
        """Returns the answer as JSON, or `None` if there was none."""
        with contextlib.closing(http.client.HTTPConnection(self.address, timeout=timeout)) as connection:
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                connection.request("POST" if body else "GET", path, body)
                return json.load(connection.getresponse())

    def sql(self, statement):
        while (answer := self.call("/v1/sql", statement)) is None or "error" in answer:
            if answer and answer["error"]["code"] not in ("unavailable", "overloaded"):
                raise RuntimeError(answer["error"].get("detail") or answer["error"]["message"])
            time.sleep(0.1)
        return answer

    def materialized_views(self):
        return [name for (name,) in self.sql("SELECT matviewname FROM pg_matviews")["rows"]]


class Engine(Client):
    """One server or a cluster on this machine, with a watchdog for its memory."""

    def __init__(self, options, folder):
        self.program, self.folder = options.bin, Path(folder)
        self.is_cluster = options.engine[0] == "cluster"
        self.arguments = [*options.engine[1:], "--memory", f"{options.memory}MiB"]
        self.limit_mib = 1.1 * options.memory
        self.peak_mib = 0
        self.server = None
        self.start()
        in_background(self.guard_memory)

    def start(self):
        if self.is_cluster:
            subprocess.run([self.program, "cluster", "up", self.folder, *self.arguments], stdout=subprocess.DEVNULL)
            self.address = self.listing()["http"][0]
        else:
            self.server = subprocess.Popen([self.program, "serve", "--data", self.folder, *self.arguments])
            self.address = self.arguments[self.arguments.index("--http") + 1]

    def stop(self):
        if self.is_cluster:
            self.kill(self.pids())
            subprocess.run([self.program, "cluster", "down", self.folder])
        else:
            self.kill(self.pids())

    def listing(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def pids(self, role=None):
        if not self.is_cluster:
            return [self.server.pid]
        return [node["pid"] for node in self.listing()["nodes"] if node["pid"] and role in (None, node["role"])]

    def kill(self, pids):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(1) if self.is_cluster else self.server.wait()

    def guard_memory(self):
        while True:
            time.sleep(0.1)
            with contextlib.suppress(OSError, IndexError):
                for pid in self.pids():
                    mib = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
                    self.peak_mib = max(self.peak_mib, mib)
                    if mib > self.limit_mib:
                        print(f"process {pid} took {mib} MiB, and was KILLED", flush=True)
                        os.kill(pid, signal.SIGKILL)


class Subscriber:
    """Follows some views together, and so knows the complete time of the slowest."""

    def __init__(self, engine, views):
        self.complete_ms = None
        self.worst_age_ms = 0
        in_background(self.follow, engine, views)
        wait_until(lambda: self.complete_ms)

    def follow(self, engine, views):
        while True:
            after = f"&after={self.complete_ms}" if self.complete_ms else ""
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                connection = http.client.HTTPConnection(engine.address, timeout=600)
                connection.request("GET", f"/v1/subscribe?views={','.join(views)}{after}")
                for line in connection.getresponse():
                    if line.startswith(b'{"complete"'):
                        self.worst_age_ms = max(self.worst_age_ms, self.age_ms() if self.complete_ms else 0)
                        self.complete_ms = json.loads(line)["complete"]
                    elif line.startswith(b'{"error"') and b"unavailable" not in line:
                        print("the subscription ended:", line.decode().strip(), flush=True)
            time.sleep(0.2)

    def age_ms(self):
        return round(1000 * time.time()) - self.complete_ms

    def take_worst_age_ms(self):
        worst_ms, self.worst_age_ms = max(self.worst_age_ms, self.age_ms()), 0
        return worst_ms


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def sleep_until(unix_seconds):
    time.sleep(max(0, unix_seconds - time.time()))


def wait_until(condition):
    while not condition():
        time.sleep(0.01)


@contextlib.contextmanager
def careless(engine, subscriber, names):
    """Runs the cases with these `names`, and on leaving says what became of each, and drops them."""
    is_done = threading.Event()

    def insert(name, first, count):
        engine.sql(ZOO_ROWS.format(t=f"t_{name}", first=first, last=first + count - 1))

    def feed(name, case):
        for first in range(0, case.rows, ROWS_PER_INSERT):
            insert(name, first, min(ROWS_PER_INSERT, case.rows - first))
        first = case.rows
        while case.trickle and not is_done.wait(0.2):
            insert(name, first, case.trickle)
            first += case.trickle

    def describe(name):
        answer = engine.call(f"/v1/views/v_{name}", timeout=1)
        if answer is None or "error" in answer:
            outcomes[name] = answer["error"]["message"][:160] if answer else "late"
        else:
            is_right = CASES[name].answer is None or answer["rows"][0][0] == CASES[name].answer
            outcomes[name] = "answered" if is_right else f"WRONG: {answer['rows'][0]}"

    outcomes = {}
    for name in names:
        statements = f"{ZOO_TABLE}; CREATE MATERIALIZED VIEW v_{name} AS {CASES[name].query}"
        try:
            engine.sql(statements.replace("{t}", f"t_{name}"))
        except RuntimeError as error:
            outcomes[name] = f"refused: {error}"
    created = [name for name in names if name not in outcomes]
    feeders = [in_background(feed, name, CASES[name]) for name in created]
    yield
    is_done.set()
    for thread in feeders:
        thread.join()
    for thread in [in_background(describe, name) for name in created]:
        thread.join()

    # A worker carries out commands in order, so it has stopped a view's operators once it has completed a later time.
    began = time.monotonic()
    dropped_at = engine.sql(f"DROP MATERIALIZED VIEW IF EXISTS {', '.join(f'v_{name}' for name in names)}")["time"]
    wait_until(lambda: subscriber.complete_ms > dropped_at)
    drop_ms = round(1000 * (time.monotonic() - began))
    engine.sql(f"DROP TABLE IF EXISTS {', '.join(f't_{name}' for name in names)}")
    time.sleep(1)
    figures = f"worst age {subscriber.take_worst_age_ms():6} ms, DROP {drop_ms:5} ms, peak {engine.peak_mib} MiB"
    print(figures, *(f"{name}: {outcome}" for name, outcome in outcomes.items()), sep="; ", flush=True)


def crash(engine, subscriber, pids, label):
    """Kills these processes, starts them again, and reports how long the answers were old."""
    print(f"worst age {subscriber.take_worst_age_ms():6} ms before killing {label}", flush=True)
    began = time.monotonic()
    engine.kill(pids)
    starting = in_background(engine.start)
    time.sleep(2)
    wait_until(lambda: subscriber.age_ms() < 500)
    fresh_s = time.monotonic() - began
    starting.join()
    print(
        f"worst age {subscriber.take_worst_age_ms():6} ms after killing {label}: fresh within {fresh_s:.0f} s,"
        f" and all nodes caught up within {time.monotonic() - began:.0f} s",
        flush=True,
    )


def run(engine, options):
    while not (views := engine.materialized_views()):
        time.sleep(1)
    time.sleep(options.seconds)
    subscriber = Subscriber(engine, views)
    time.sleep(2)
    subscriber.take_worst_age_ms()
    time.sleep(2 * options.seconds)
    print(f"worst age {subscriber.take_worst_age_ms():6} ms of {len(views)} views with no careless one", flush=True)

    for name in [] if options.only_together else CASES:
        with careless(engine, subscriber, [name]):
            time.sleep(options.seconds)
    crash_at = options.crash_at or time.time() + 2 * options.seconds
    sleep_until(crash_at - 2 * options.seconds)
    with careless(engine, subscriber, options.together):
        sleep_until(crash_at)
        crash(engine, subscriber, engine.pids("worker"), "every worker")
        time.sleep(2 * options.seconds)
        if engine.is_cluster:
            crash(engine, subscriber, engine.pids("worker")[:1], "one worker")


def run_silently(engine, options):
    sleep_until(options.crash_at)
    engine.kill(engine.pids("worker"))
    engine.start()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="target/release/deltaflow")
    parser.add_argument("--scratch", help="where to make the engine's folder")
    parser.add_argument("--memory", type=int, required=True, help="each process's budget, in MiB")
    parser.add_argument("--seconds", type=int, default=10, help="how long each view runs alone")
    parser.add_argument("--together", nargs="+", choices=CASES, default=list(CASES), help="the views of the crash")
    parser.add_argument("--only-together", action="store_true", help="leave out the runs of each view alone")
    parser.add_argument("--crash-at", type=int, help="when to kill every worker, in Unix seconds")
    parser.add_argument("--silent", action="store_true", help="only run, guard and crash this machine's nodes")
    parser.add_argument("engine", nargs="+", help="`serve` or `cluster`, and its arguments")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder, contextlib.suppress(KeyboardInterrupt):
        engine = Engine(options, folder)
        try:
            (run_silently if options.silent else run)(engine, options)
            print(f"done, with a peak of {engine.peak_mib} MiB. The engine runs until interrupted", flush=True)
            signal.pause()
        finally:
            engine.stop()


if __name__ == "__main__":
    main()
