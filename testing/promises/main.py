"""Keeps DeltaFlow under load and faults, records what every client sends and gets, and checks the record against PROMISES.md."""
import argparse, glob, json, multiprocessing, os, re, shutil, subprocess, sys, tempfile, time
import pyarrow as pa
import rig
from rig import say
import barcodes, clients, dossiers, facts, faults, imports, journeys, matched, moments, passing_time, state_forms, surroundings, triggers, whole_requests, zones
from record import History, Recorder, call, now
from schema import *

SHAPES = {"cluster": ["--nodes", "12", "--threads", "2"], "shards": ["--nodes", "14", "--shards", "2", "--processes-per-replica", "1", "--threads", "1"],
          "wide": ["--nodes", "15", "--processes-per-replica", "2", "--threads", "1"],
          "root-shards": ["--nodes", "16", "--shards", "3", "--root-shards", "1", "--processes-per-replica", "1", "--threads", "1"],
          "grid": ["--nodes", "18", "--shards", "2", "--processes-per-replica", "2", "--threads", "2"],
          "set-zones": ["--nodes", "18", "--shards", "2", "--stores", "5", "--processes-per-replica", "1", "--threads", "1"]}
SHAPES["zones"] = [*SHAPES["set-zones"], "--zone", "a", "--zone", "b", "--zone", "c"]
FINISH_LIMIT_S = 180


def arguments():
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    option = parser.add_argument
    option("--seed", type=int, default=1, help="fixes the rows and the order of the faults, but not their timing")
    option("--seconds", type=int, default=180, help="how long the load and the faults last")
    option("--shape", choices=["serve", *SHAPES], default="cluster")
    option("--memory", default="1GiB", help="the budget of each worker and gateway")
    option("--faults", default="default", help="a list of: none, default, hardware, reshape, all, " + ", ".join(faults.chosen("all")).replace("_", "-"))
    option("--overlap", type=int, default=3, help="how many faults are dealt independently at a time; with 0 they come singly, and only availability is at stake")
    option("--ddl", default="all", help="all, none, or a list of: replace, " + ", ".join(clients.Administrator.OPS).replace("_", "-"))
    option("--ddl-every", type=float, default=4, help="the mean number of seconds between alterations")
    option("--rate", type=int, default=15_000, help="scans a second, besides the backlogs")
    option("--check-seconds", type=int, default=45, help="how long the oracle may spend on recomputing answers")
    option("--jobs", type=int, default=4, help="how many processes the oracle uses")
    option("--out", help="the folder for the history and the nodes' logs [default: a temporary one, which is kept only after a violation]")
    option("--check", metavar="FOLDER", help="starts nothing, and checks a history that was recorded before")
    option("--self-test", action="store_true", help="falsifies the history in many ways, and fails unless each is noticed")
    option("--light", action="store_true", help="for a busy machine: builds fewer new views at a time, and makes the costly rows cheaper")
    option("--facts", action="store_true", help="adds a table with a version column, and sinks into tables")
    option("--barcodes", action="store_true", help="adds a stream and a table that share a key group; --check needs it too")
    option("--matched", action="store_true", help="adds joins that store only the rows without a match; --check needs it too")
    option("--dossiers", action="store_true", help="adds a table that compaction must divide into key ranges; --check needs it too")
    option("--imports", action="store_true", help="adds clients that import rows into three of the tables")
    option("--moments", type=int, default=0, help="turns continuous backup on, and restores so many of its moments after the run")
    option("--tls", action="store_true", help="has a cluster's clients use TLS too, as its nodes always do")
    option("--bucket", action="store_true", help="keeps a cluster's log in a bucket, which is paused at times")
    option("--ignore", default="", help="checks whose violations are printed but do not fail the run, such as memory")
    run = parser.parse_args()
    if (run.tls or run.bucket) and run.shape == "serve": parser.error("--tls and --bucket need a cluster")
    if run.bucket and run.shape.endswith("zones"): parser.error("the shapes with zones have stores, and no bucket")
    return run


def start(run):
    run.token = "history-checker-token"
    if run.shape == "serve":
        engine = rig.Serve(*moments.flags() * bool(run.moments), memory=run.memory, token=run.token)
        run.gateways, run.dsns = [engine.addr], [engine.dsn]
        return faults.ServeNemesis(run, engine)
    flags, env = SHAPES[run.shape] + moments.flags() * bool(run.moments), {}
    if run.tls: surroundings.with_tls(flags)
    if set(faults.chosen(run.faults)) & set(faults.HARDWARE_FAULTS): surroundings.with_shim(env)
    if run.bucket: run.bucket_server = surroundings.with_bucket(flags, env)
    engine = rig.Cluster(*flags, "--memory", run.memory, "--isolate", token=run.token, env=env)
    run.gateways, run.dsns = engine.gateways, engine.dsns
    return (zones.ZoneNemesis if run.shape.endswith("zones") else faults.ClusterNemesis)(run, engine)


def read_everything(run):
    """After the last fault, every view and table must be readable."""
    client, end = clients.Client(run, "last"), time.monotonic() + FINISH_LIMIT_S
    whole = {"scans": "SELECT id % 64 AS part, count(*) AS n, sum(id)::bigint AS ids, sum(parcel_id + hub_id * 3 + route_id * 5)::bigint AS rest, sum(delay) AS delay, min(ts) AS oldest FROM scans GROUP BY 1",
             "manifests": "SELECT waybill % 64 AS part, count(*) AS n, sum((waybill % 999 + 1) * (grams % 9999 + customer))::bigint AS rest, sum(length(consignee))::bigint AS letters FROM manifests GROUP BY 1",
             "legs": "SELECT id % 64 AS part, count(*) AS n, sum(id + waybill * 3 + hub_id * 5 + moment * 7)::bigint AS rest FROM legs GROUP BY 1"}
    whole["dossiers"] = dossiers.WHOLE
    reads = [(name, lambda name=name: client.read_view(name, "last", timeout=30)) for name in VIEWS if name != "v_ratio"]
    reads += [(name, lambda name=name: client.read("last", whole.get(name, f"SELECT * FROM {name}"), timeout=60)) for name in TABLES]
    reads += [(name, lambda name=name: client.read("last-bank", f"SELECT * FROM {name}", timeout=30)) for name in ("accounts", "transfers", "counters")]
    reads += [("archived", lambda: client.read("archive", ARCHIVE_QUERY, timeout=30))]
    for name, read in reads:
        client.log("readable", name=name, readable=rig.until(read, max(end - time.monotonic(), 0), 0.5))
    if run.facts: facts.read_when_delivered(run.gateways[0], run.token, client.log, int(now()) - 5000, FINISH_LIMIT_S)


def restore(run):
    """Starts a server from the latest backup, resends some batches that it has, and reads the tables that have no retention."""
    if not glob.glob(run.backups + "/backups/*"): return
    at = max(int(re.search(r"\d{13}", os.path.basename(path)).group()) for path in glob.glob(run.backups + "/backups/*"))
    log = Recorder(run.history, "restore").log
    try: server = rig.Serve("--restore", f"{run.backups}@{at}", port=7300, token=run.token)
    except AssertionError as error: return log("restored", time=at, failure=str(error)[-600:])
    log("restored", time=at, failure=None)
    history, writer = History(run.history), clients.Writer(run, "parcels-0", "parcels", 0, 0, "csv")
    stamps = {post["sequence"]: post["answer"]["time"] for post in history["post"] if post["client"] == writer.name and post["status"] == 200 and post["answer"]["time"] <= at}
    for batch in [batch for batch in history["batch"] if batch["client"] == writer.name and batch["sequence"] in stamps][-5:]:
        body, kind = writer.encode(pa.ipc.open_stream(history.bytes(batch)).read_all(), writer.form)
        headers = {"Content-Type": kind, "Deltaflow-Producer": writer.name, "Deltaflow-Sequence": str(batch["sequence"])}
        result = call(server.addr, "POST", "/v1/tables/parcels/rows" + "?op=delete" * (batch["op"] == "delete"), body, headers, 30, run.token)
        if result["status"] not in (400, 404): log("restored-post", first=stamps[batch["sequence"]], **result)
    for name in ("parcels", "routes", "tags", "v_stock", "v_heavy", *JOURNEY_VIEWS, "accounts", "transfers"):
        log("restored-read", query=f"SELECT * FROM {name}", time=at, **call(server.addr, "POST", "/v1/sql", f"SELECT * FROM {name}", timeout=60, token=run.token))
    def archive():
        result = call(server.addr, "POST", "/v1/sql", ARCHIVE_QUERY, timeout=60, token=run.token)
        if result["status"] == 200: log("restored-read", query=ARCHIVE_QUERY, time=at, **result)
        return result["status"] == 200
    call(server.addr, "POST", "/v1/sql", "ALTER SINK archived RESUME", token=run.token)
    log("readable", name="the restored archive", readable=rig.until(archive, 90, 0.5))
    if run.facts: facts.read_when_delivered(server.addr, run.token, log, at, 90, restored=True)
    result = call(server.addr, "GET", f"/v1/subscribe?views=v_beats&after={at}", timeout=10, token=run.token)
    log("restored-subscription", **result)
    # The original still serves, and declares times that the restored views have too.
    mover = clients.Client(run, "mover")
    for options in ({"views": "v_beats"}, {"views": "v_beats", "positions": "true"}):
        _, last, _ = mover.listen(options, 0.5, ends=lambda: False, kind="bystander")
        time.sleep(0.5)
        if last: mover.listen(options, 0.1, last, gateway=server.addr, kind="restored-subscription")
    server.kill()


def record(run):
    shared = multiprocessing.Value
    run.history, run.backups = run.out + "/history", rig.SCRATCH + "/backups"
    os.makedirs(run.history)
    run.stop, run.give_up, run.next_id = shared("b", 0, lock=False), shared("b", 0, lock=False), shared("q", 1)
    run.definitions_sent, run.altered = shared("i", 0, lock=False), multiprocessing.Array("c", 40, lock=False)
    run.added = {table: shared("i", 0, lock=False) for table in ("scans", "parcels", "trucks", "pings")}
    run.lateness = {name: shared("i", table["lateness"], lock=False) for name, table in TABLES.items() if "lateness" in table}
    nemesis = start(run)
    for statement in [*definitions(), whole_requests.DEFINITIONS, *[facts.DEFINITIONS] * run.facts]: rig.must(run.gateways[0], statement, token=run.token)
    rig.background(nemesis.guarded, state_forms.watch, run, nemesis.log)
    for table, batches, rows in (("parcels", 4, 75_000), ("routes", 1, 1_000)):
        loader = clients.Writer(run, f"load-{table}", table, rows, 0)
        for _ in range(batches): loader.send(*loader.make(rows))
    journeys.load(run)
    nemesis.log("settings", t0=now(), **{key: getattr(run, key) for key in ("seed", "seconds", "shape", "memory", "faults", "ddl", "rate")})
    processes = [multiprocessing.get_context("fork").Process(target=clients.serve_group, args=[group], daemon=True) for group in [*clients.groups(run), triggers.group(run) + passing_time.group(run) + whole_requests.group(run), journeys.group(run), *(module.group(run) for module, is_on in ((barcodes, run.barcodes), (matched, run.matched), (dossiers, run.dossiers), (facts, run.facts), (imports, run.imports)) if is_on)]]
    for process in processes: process.start()
    dealer = rig.background(nemesis.guarded, nemesis.main)
    time.sleep(run.seconds)
    run.stop.value = 1
    dealer.join()
    say("the faults are over")
    nemesis.recover()
    finished = rig.until(lambda: not any(process.is_alive() for process in processes), FINISH_LIMIT_S)
    run.give_up.value = 1
    nemesis.log("clients-finished", finished=finished, t1=now())
    call(run.gateways[0], "POST", "/v1/sql", "ALTER SINK archived RESUME", token=run.token)
    read_everything(run)
    for process in processes: process.join(5); process.kill()
    nemesis.finish()
    os.makedirs(run.out + "/logs")
    for path in nemesis.logs():
        shutil.copy(path, run.out + "/logs")
        lines = open(path, errors="replace").readlines()
        nemesis.log("node-log", node=os.path.basename(path), panics=["".join(lines[i:i + 2])[:500] for i, line in enumerate(lines) if "panicked at" in line][:5])
    restore(run)
    if run.moments: moments.restore(run)
    nemesis.end(*nemesis.pids())


def main():
    run = arguments()
    faults.chosen(run.faults)
    if run.barcodes: barcodes.extend_schema()
    if run.matched: matched.extend_schema()
    if run.dossiers: dossiers.extend_schema()
    temporary = not run.out and not run.check
    run.out = run.check or run.out or tempfile.mkdtemp(prefix="deltaflow-history-")
    if not run.check: record(run)
    import check, selftest  # DuckDB starts threads, so it is loaded only after the clients have been forked.
    code = check.report(check.judge(History(run.out + "/history"), run.check_seconds, run.jobs), run.ignore.split(","))
    if run.self_test: code = max(code, selftest.main(run))
    if temporary and code == 0: shutil.rmtree(run.out)
    else: print(f"The history and the logs are in {run.out}. To check them again, pass --check {run.out}")
    sys.exit(code)


main()
