"""Times lookups by key in a large view, while the main job runs in the same engine, and compares them with PostgreSQL's.

    python3 bench/scripts/lookups.py               # one process
    python3 bench/scripts/lookups.py --nodes 12    # a cluster

It needs `pgbench`, `psql` and, for the comparison, PostgreSQL's server. The view changes throughout, and every answer is
checked. A paced lookup is timed from when it was due, so a stall counts against every lookup that it delays.
"""

import argparse
import contextlib
import glob
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BASE_PORT = 17000
POSTGRES_PORT = 17999
WARMUP_S = 20
# The time that `pgbench` is given to connect and to write its log, between two measurements.
PAUSE_S = 2
# Each client of `pgbench` blocks its thread while it prepares its statement. With thousands of clients that takes
# seconds, so the delays at the start are not counted.
SETTLE_S = 6
SHARED_CORES = 4
STALE = {"PGOPTIONS": "-c max_staleness=1s"}
LOOKUP = r"""
\set parcel random(1, :rows)
SELECT weighings, grams FROM weights WHERE parcel_id = :parcel \gset
\set is_right 1 / CASE WHEN :grams = :parcel % 1000 THEN 1 ELSE 0 END
"""
CHANGE = r"""
\set first random(1, :rows - 100)
INSERT INTO weighings SELECT n, 0 FROM generate_series(:first, :first + 99) n
"""

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--bin", default="target/release/deltaflow")
parser.add_argument("--nodes", help="starts a cluster of this many processes, and makes no comparison")
parser.add_argument("--rows", type=int, default=10_000_000, help="the size of the view")
parser.add_argument("--scans", default="400000", help="the main job's scans a second")
parser.add_argument("--lookups", type=int, default=50_000, help="the paced lookups a second")
parser.add_argument("--seconds", type=int, default=20, help="the length of each measurement beside the main job")
parser.add_argument("--rounds", type=int, default=3, help="how often each server has its turn in the comparison")
options = parser.parse_args()


def run(*command, **more):
    return subprocess.run([str(word) for word in command], check=True, text=True, stdout=subprocess.PIPE, **more).stdout


def connection(address):
    return f"postgresql://deltaflow@{address}/deltaflow?sslmode=disable"


def psql(address, sql):
    run("psql", connection(address), "-v", "ON_ERROR_STOP=1", "-c", sql)


def pgbench(address, script, clients, seconds, *more):
    threads = min(clients, max(2, os.cpu_count() // 4))
    sizes = ["-c", clients, "-j", threads, "-T", seconds, "-D", f"rows={options.rows}"]
    return [str(word) for word in ["pgbench", "-n", "-f", folder / script, *sizes, *more, connection(address)]]


def rate(report):
    return round(float(report.split("tps = ")[1].split()[0]))


def measure(label, addresses, clients, settings, is_paced):
    """Divides the lookups among the gateways. Returns a line of figures as a function, since reading the logs would
    disturb the next measurement."""
    log = Path(tempfile.mkdtemp(dir=folder)) / "log"
    more = ["-M", "prepared", "-l", f"--log-prefix={log}", *(["-R", options.lookups / len(addresses)] if is_paced else [])]

    def look_up(address):
        command = pgbench(address, "lookup.sql", clients // len(addresses), SETTLE_S + options.seconds, *more)
        return rate(run(*command, env=os.environ | settings))

    with ThreadPoolExecutor(len(addresses)) as threads:
        total = sum(threads.map(look_up, addresses))

    def figures():
        lines = (line.split() for path in log.parent.iterdir() for line in path.open())
        lookups = [(float(f"{fields[4]}.{fields[5]:0>6}"), int(fields[2])) for fields in lines]
        settled_at = min(lookups)[0] + SETTLE_S
        delays_us = sorted(delay_us for ended_at, delay_us in lookups if ended_at >= settled_at)
        p50, p99, p999 = (delays_us[int(len(delays_us) * share)] / 1000 for share in (0.5, 0.99, 0.999))
        return f"{label}: {total}/s, p50 {p50:.2f}, p99 {p99:.2f}, p99.9 {p999:.1f}, worst {delays_us[-1] / 1000:.0f} ms"

    return figures


@contextlib.contextmanager
def running(*command, **more):
    process = subprocess.Popen([str(word) for word in command], **more)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def await_server(address):
    for _ in range(300):
        if subprocess.run(["pg_isready", "-q", "-d", connection(address)]).returncode == 0:
            return
        time.sleep(0.2)
    raise SystemExit(f"nothing answers at {address}")


@contextlib.contextmanager
def engine():
    """Yields the addresses for HTTP and for the PostgreSQL protocol, and the process if there is only one."""
    data = folder / "engine"
    if options.nodes:
        try:
            run(options.bin, "cluster", "up", data, "--nodes", options.nodes, "--base-port", BASE_PORT)
            listing = json.loads((data / "cluster.json").read_text())
            yield listing["http"], listing["pg"], None
        finally:
            run(options.bin, "cluster", "down", data)
        return
    http = f"127.0.0.1:{BASE_PORT}"
    pg = f"127.0.0.1:{BASE_PORT + 1}"
    with running(options.bin, "serve", "--data", data, "--http", http, "--pg", pg, stdout=subprocess.DEVNULL) as server:
        await_server(pg)
        yield [http], [pg], server


def fill(addresses):
    address = addresses[0]
    psql(address, "CREATE TABLE weighings (parcel_id bigint NOT NULL, grams int NOT NULL) WITH (append_only = true)")
    totals = "SELECT parcel_id, count(*) AS weighings, sum(grams) AS grams FROM weighings GROUP BY parcel_id"
    psql(address, f"CREATE MATERIALIZED VIEW weights AS {totals}")
    for first in range(1, options.rows + 1, 500_000):
        last = min(options.rows, first + 499_999)
        psql(address, f"INSERT INTO weighings SELECT n, n % 1000 FROM generate_series({first}, {last}) n")
    # Each gateway builds its index for its first lookup.
    for address in addresses:
        psql(address, "SELECT * FROM weights WHERE parcel_id = 1")


def beside_main_job(http, pg):
    measurements = [
        ("stale, paced", pg, 256, STALE, True),
        ("default, paced", pg, 4000, {}, True),
        ("stale, unpaced", pg, 64, STALE, False),
    ]
    seconds = len(measurements) * (SETTLE_S + options.seconds + PAUSE_S)
    load = ["--rate", options.scans, "--warmup", WARMUP_S, "--seconds", seconds]
    with (
        running(*pgbench(pg[0], "change.sql", 4, 3600, "-R", 10), stdout=subprocess.DEVNULL) as changes,
        running(options.bin, "bench", "--http", ",".join(http), *load, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as job,
    ):
        if not any(line.startswith("sending") for line in job.stdout):
            raise SystemExit("the main job did not start")
        time.sleep(WARMUP_S)
        results = [measure(*measurement) for measurement in measurements]
        print(*(line for line in job.stdout if line.startswith(("  scans a", "  live rows", "  answers", "  WARNING", "error"))), sep="", end="")
        if job.wait() != 0 or changes.poll() is not None:
            raise SystemExit("the main job or the changes to the view have failed")
    print(*(figures() for figures in results), sep="\n", flush=True)


@contextlib.contextmanager
def postgres(cores):
    """Yields the address of a PostgreSQL on those `cores`, which has the view's rows in a table."""
    programs = Path(max(glob.glob("/usr/lib/postgresql/*/bin")))
    data = folder / "postgres"
    data.mkdir()
    user = {}
    if os.getuid() == 0:
        folder.chmod(0o755)
        shutil.chown(data, "postgres")
        user = {"user": "postgres", "cwd": data}
    run(programs / "initdb", "-U", "deltaflow", "-A", "trust", data, **user)
    address = f"127.0.0.1:{POSTGRES_PORT}"
    settings = ["-p", POSTGRES_PORT, "-k", data, "-c", "shared_buffers=4GB"]
    with running("taskset", "-c", cores, programs / "postgres", "-D", data, *settings, stderr=subprocess.DEVNULL, **user):
        await_server(address)
        run("createdb", "-h", "127.0.0.1", "-p", POSTGRES_PORT, "-U", "deltaflow", "deltaflow")
        rows = f"SELECT n::bigint, 1::bigint, (n % 1000)::bigint FROM generate_series(1, {options.rows}) n"
        psql(address, f"CREATE UNLOGGED TABLE weights (parcel_id, weighings, grams) AS {rows}")
        psql(address, "ALTER TABLE weights ADD PRIMARY KEY (parcel_id)")
        psql(address, "VACUUM ANALYZE weights")
        yield address


def compare(pg, server):
    """Confines both servers to the same cores, and `pgbench` to the others."""
    cores = f"0-{SHARED_CORES - 1}"
    with postgres(cores) as other:
        # A thread may end before its turn, which `taskset` reports as a failure.
        subprocess.run(["taskset", "-a", "-p", "-c", cores, str(server.pid)], stdout=subprocess.DEVNULL)
        servers = {"PostgreSQL": (other, {}), "DeltaFlow, stale": (pg, STALE), "DeltaFlow, default": (pg, {})}
        rates = {name: [] for name in servers}
        for _ in range(options.rounds):
            for name, (address, settings) in servers.items():
                command = pgbench(address, "lookup.sql", 32, 4, "-M", "prepared")
                report = run("taskset", "-c", f"{SHARED_CORES}-{os.cpu_count() - 1}", *command, env=os.environ | settings)
                rates[name].append(rate(report))
    for name, each in rates.items():
        print(f"{name} on {SHARED_CORES} cores: median {statistics.median(each):.0f}/s of {each}")


_, max_files = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    (folder / "lookup.sql").write_text(LOOKUP)
    (folder / "change.sql").write_text(CHANGE)
    with engine() as (http, pg, server):
        fill(pg)
        beside_main_job(http, pg)
        if server and options.rounds:
            compare(pg[0], server)
