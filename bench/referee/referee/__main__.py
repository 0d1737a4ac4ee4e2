"""Runs a workload against a DeltaFlow engine and judges it by docs/reference/contract.md. See README.md."""

import json
import os
import shutil
import signal
import sys
import tempfile
import time
from argparse import ArgumentParser, Namespace
from dataclasses import asdict
from pathlib import Path

from . import checks, faults, report
from .client import Client
from .engine import Cluster, Engine, SingleProcess
from .oracle import Oracle
from .trial import Evidence, Trial
from .verdict import Abandoned, Rule, Violation
from .workload import Params, Workload


def main() -> int:
    options = parse_options()
    params = Params(options.seed, options.rate, options.warmup + options.seconds, options.lateness, options.retention)
    workload = Workload(options.workload.resolve(), params)
    out = (options.out or Path(tempfile.mkdtemp(prefix="referee-"))).resolve()
    folder = out / "evidence"
    if folder.exists():
        sys.exit(f"{folder} is left from an earlier run; remove it or choose another --out")
    folder.mkdir(parents=True)
    oracle = Oracle(workload, folder)  # now, so that a mistake in the workload's SQL shows before the run
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the engine is stopped either way

    try:
        measures, violations = judge(gather(workload, options, folder), workload, oracle, options)
    except Abandoned as error:
        measures, violations = {}, [Violation(Rule.PROGRESS, str(error))]

    result = {"outcome": report.outcome(violations), "options": vars(options), **measures}
    result["violations"] = [asdict(violation) for violation in violations]
    (out / "report.json").write_text(json.dumps(result, indent=1, default=str))
    if all(violation.rule in (Rule.LIMITS, Rule.VALIDITY) for violation in violations):
        shutil.rmtree(folder)  # it can run to gigabytes, and there is nothing in it to debug
    print(*report.describe(measures, violations), f"written to {out}", report.summary(measures, violations), sep="\n")
    return 1 if violations else 0


def gather(workload: Workload, options: Namespace, folder: Path) -> Evidence:
    if options.http:
        engine = Engine(Client(tuple(options.http), options.token))
    elif options.nodes:
        engine = Cluster(options.bin, folder / "cluster", options.base_port, options.nodes, options.isolate)
    else:
        engine = SingleProcess(options.bin, folder / "serve", options.base_port)
    try:
        engine.up()
        return Trial(engine, workload, options, folder).run()
    finally:
        engine.down()


def judge(evidence: Evidence, workload: Workload, oracle: Oracle, options: Namespace) -> tuple[dict, list[Violation]]:
    began_s = time.monotonic()
    times = checks.times_to_check(evidence, options.seed, options.max_checks)
    views = checks.ViewChecks(evidence, oracle)
    violations = [*checks.check_protocol(evidence, workload), *views.run(times)]
    measures = report.measure(evidence, views.changes_measured())
    measures["checked"] = {"times": len(times), "comparisons": views.comparisons}
    measures["checked"]["took_s"] = round(time.monotonic() - began_s)
    return measures, violations + list(report.check_limits(measures, options))


def parse_options() -> Namespace:
    def listed(text: str) -> list[str]:
        return text.split(",")

    parser = ArgumentParser(prog="run", description=__doc__)
    option = parser.add_argument
    option("--bin", default="deltaflow", help="the engine's program; without --nodes it is run as `serve`")
    option("--nodes", type=int, help="run a cluster of this many processes")
    option("--isolate", action="store_true", help="give each its own network namespace")
    option("--base-port", type=int, default=20000 + os.getpid() % 120 * 100)
    option("--http", type=listed, metavar="ADDR,..", help="drive an engine that is already running, and empty")
    option("--token")
    option("--workload", type=Path, required=True)
    option("--rate", type=int, required=True, help="rows a second")
    option("--seconds", type=float, required=True, help="how long to measure, after the warm-up")
    option("--warmup", type=float, default=0, help="seconds that are checked but not measured")
    option("--seed", type=int, default=1)
    option("--lateness", type=int, default=Params.lateness_s, help="seconds")
    option("--retention", type=int, default=Params.retention_s, help="seconds")
    option("--faults", type=listed, default=[], metavar=",".join(faults.KINDS))
    option("--fault-roles", type=listed, default=[], metavar="ROLE,..", help="strike only nodes with these roles")
    option("--fault-gap", type=float, default=5, help="seconds from one recovery to the next fault")
    option("--patience", type=float, default=1, help="wait this many times longer before leaving a slow node")
    option("--max-failover", type=float, default=30, help="seconds a cluster may stand still without one node")
    option("--max-p99-ms", type=float, help="limit on p99 freshness of live rows")
    option("--max-ms", type=float, help="limit on the worst freshness of a live row")
    option("--max-backlog-ms", type=float, help="limit on the worst freshness of a backlog")
    option("--max-rss-growth", type=float, help="limit on peak memory in the last third over that in the middle third")
    option("--max-cores", type=float, help="limit on the engine's mean use of CPU")
    option("--max-checks", type=int, default=16, help="the most times at which to recompute every view")
    option("--out", type=Path, help="where report.json goes, and the evidence of a failure")
    options = parser.parse_args()

    possible = set() if options.http else set(faults.KINDS) if options.nodes else {"kill", "pause", "kill-all"}
    if impossible := set(options.faults) - (possible if options.isolate else possible - {"cut"}):
        parser.error(f"can't do {sorted(impossible)}: wipe and rollback need --nodes, cut --isolate, all faults --bin")
    if options.http and (options.nodes or options.max_cores) or options.isolate and not options.nodes:
        parser.error("--http goes with neither --nodes nor --max-cores, and --isolate needs --nodes")
    if not options.http and not shutil.which(options.bin):
        parser.error(f"{options.bin} is not a program; give --bin or --http")
    return options


if __name__ == "__main__":
    sys.exit(main())
