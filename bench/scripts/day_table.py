#!/usr/bin/env python3
"""Prints where the time went in a run of `whole_day.py`, as tables in Markdown.

    day_table.py RESULTS...

Give it every machine's folder of results. The run may be under way, or may have been given up. The machines' clocks
must have been in step.

A machine's CPU time is divided thus. `computing` is the user time of its nodes or lanes, and `kernel` their system
time, which they spend on sockets, files and page faults. `sending` is all other busy time: interrupts, and any tunnel
that carries the network. `disk` is idle time with a request to the disk pending, `stolen` is what the host withheld,
and `waiting` is the rest.
"""

import json
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from day_readings import Record, read

STAGES = ["log", "routing", "tables", "views"]
# A worker has finished loading once it holds this share of the rows that it holds when the measurement begins.
LOADED_SHARE = 0.98


class MachineResults:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.about = json.loads((folder / "machine.json").read_text())
        self.events = read(folder / "events.jsonl")
        self.usage = read(folder / "usage.jsonl")
        self.role = "+".join(self.about["roles"])

    def event(self, name: str) -> Record:
        return next((event for event in self.events if event["event"] == name), {})


@dataclass
class Phase:
    name: str
    start: float
    end: float
    # The seconds from the start until each machine or worker had finished.
    finishes: dict[str, float] = field(default_factory=dict)

    def until_most_finished(self) -> "Phase":
        """Returns the part of this phase until 90% had finished."""
        end = self.start + ranked(self.finishes.values(), 0.9) if self.finishes else self.end
        return Phase(self.name, self.start, end)


def ranked(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def growth(readings: list[Record], phase: Phase) -> dict[str, float]:
    """Returns how much each figure grew between the readings of a phase. One that fell began again from zero."""
    grown: dict[str, float] = defaultdict(float)
    for before, after in zip(readings, readings[1:], strict=False):
        if phase.start <= (before["at"] + after["at"]) / 2 < phase.end:
            for name in before.keys() & after.keys():
                grown[name] += after[name] - before[name] if after[name] >= before[name] else after[name]
    return grown


def table(header: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {header} |\n|{' --- |' * (header.count('|') + 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


class Run:
    def __init__(self, folders: list[Path]) -> None:
        self.machines = [MachineResults(folder) for folder in folders]
        self.first = next(machine for machine in self.machines if (machine.folder / "engine.jsonl").exists())
        self.workers: dict[str, list[Record]] = defaultdict(list)
        for reading in read(self.first.folder / "engine.jsonl"):
            for node, figures in reading["nodes"].items():
                if "arrangement_rows" in figures:
                    self.workers[node].append({"at": reading["at"]} | figures)
        self.phases = self.find_phases()

    def find_phases(self) -> list[Phase]:
        now = max(machine.usage[-1]["at"] for machine in self.machines if machine.usage)

        def at(event: str, machine: MachineResults = self.first) -> float:
            return machine.event(event).get("at", now)

        start = min(at("start", machine) for machine in self.machines)
        up = {it.about["host"]: at("up", it) - start for it in self.machines if it.role != "loaders"}
        measured = at("stream") + self.first.about["warmup_s"]
        load = Phase("load", at("load"), at("stream"))
        new_views = Phase("new views", at("new views"), at("new views answered"))
        for node, readings in self.workers.items():
            before = [reading for reading in readings if reading["at"] <= measured]
            held = [reading["arrangement_rows"] for reading in before[-3:]]
            enough = LOADED_SHARE * statistics.median(held or [math.inf])
            for reading in reversed(before):
                if reading["arrangement_rows"] >= enough:
                    load.finishes[node] = max(0, reading["at"] - load.start)
            for reading in readings:
                if "view_backfill_rows" in reading and reading["at"] > new_views.start:
                    new_views.finishes[node] = reading["at"] - new_views.start
        faults = [
            Phase(f"{event['nodes'][0]} emptied", event["at"], at("caught up", machine))
            for machine in self.machines
            if (event := machine.event("emptied"))
        ]
        calm_until = min([new_views.start, measured + self.first.about["seconds"], *(it.start for it in faults)])
        phases = [Phase("start", start, start + max(up.values()), up), load, Phase("calm stream", measured, calm_until)]
        phases += [*faults, new_views, Phase("check", at("check"), at("checked"))]
        return sorted((phase for phase in phases if phase.start < phase.end), key=lambda phase: phase.start)

    def print_phases(self) -> None:
        def row(phase: Phase) -> list[object]:
            ranks = [f"{ranked(phase.finishes.values(), share):.0f}" for share in (0.5, 0.9, 1) if phase.finishes]
            last = max(phase.finishes, key=phase.finishes.__getitem__, default="")
            begins = phase.start - self.phases[0].start
            return [phase.name, f"{begins:.0f}", f"{phase.end - phase.start:.0f}", *(ranks or [""] * 3), last]

        table("phase | began, s | took | half had finished | 90% | all | the last", map(row, self.phases))

    def print_shares(self) -> None:
        """Prints what the machines of each role did in each phase, until 90% had finished it."""
        roles: dict[str, list[MachineResults]] = defaultdict(list)
        for machine in self.machines:
            roles[machine.role].append(machine)
        rows = []
        for phase in self.phases:
            for role, machines in sorted(roles.items()):
                grown = [it for machine in machines if (it := growth(machine.usage, phase.until_most_finished()))]
                if grown and (phase.name != "check" or role == "loaders"):
                    rows.append([phase.name, f"{role} ({len(machines)})", *shares(grown)])
        header = "phase | machines | cores | computing, % | kernel | sending | disk | stolen | waiting"
        table(f"{header} | busiest machine, % | disk busy, % | read, MB/s each | written | sent", rows)

    def print_ticks(self) -> None:
        """Prints when the workers had finished a mean tick, and what sets the last of them apart."""
        rows = []
        for phase in self.phases:
            grown = {node: growth(readings, phase) for node, readings in self.workers.items()}
            grown = {node: it for node, it in grown.items() if it["ticks_total"] and it["updates_processed_total"]}
            if grown and phase.name not in ("start", "check"):
                rows.append([phase.name, *tick_figures(grown)])
        header = "phase | ticks a second | tick finished by half, ms | 90% | all | " + " / ".join(STAGES)
        table(f"{header} | the last | its updates, times the median | its time for each", rows)

    def print_peaks(self) -> None:
        peaks: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for machine in self.machines:
            free = [reading["free_bytes"] for reading in machine.usage]
            peaks[machine.role].append((max(it["resident_bytes"] for it in machine.usage), free[0] - min(free)))
        rows = ([role, *(f"{max(it) / 1e9:.1f}" for it in zip(*each, strict=True))] for role, each in peaks.items())
        table("machines | most resident on one, GB | most disk", sorted(rows))

    def print_requests(self) -> None:
        file = self.first.folder / "report.json"
        if not file.exists():
            print(f"\nThere is no report. {self.first.event('gave up').get('why', '')}")
            return
        report = json.loads(file.read_text())
        delays = {name: report[name] for name in ("receipts", "live", "backlog")}
        delays["lookups"] = (report["lookups"] or {}).get("delays")
        rows = ([name, it["p50_ms"], it["p99_ms"], it["max_ms"]] for name, it in delays.items() if it)
        table("requests | typical, ms | slowest 1% | worst", rows)
        print(f"\n{len(report['answers']['wrong'])} answers were wrong, in {report['answers']['views']} views.")


def shares(grown: list[dict[str, float]]) -> list[str]:
    def total(*names: str) -> float:
        return sum(machine[name] for machine in grown for name in names)

    whole = ("busy_s", "idle_s", "iowait_s", "steal_s")
    own = total("own_user_s", "own_system_s")
    parts = [total("own_user_s"), total("own_system_s"), max(0, total("busy_s") - own)]
    parts += [total("iowait_s"), total("steal_s"), total("idle_s")]
    busiest = max(machine["busy_s"] / sum(machine[name] for name in whole) for machine in grown)
    percentages = [*(part / total(*whole) for part in parts), busiest, total("disk_busy_s") / total("at")]
    speeds = (total(name) / total("at") / 1e6 for name in ("read_bytes", "written_bytes", "sent_bytes"))
    cores = own / total("at") * len(grown)
    return [f"{cores:.1f}", *(f"{100 * it:.0f}" for it in percentages), *(f"{speed:.0f}" for speed in speeds)]


def tick_figures(grown: dict[str, dict[str, float]]) -> list[str]:
    def median(figure: Callable[[dict[str, float]], float]) -> float:
        return statistics.median(map(figure, grown.values()))

    def updates(worker: dict[str, float]) -> float:
        return worker["updates_processed_total"] / worker["at"]

    def cost(worker: dict[str, float]) -> float:
        return worker["worker_busy_seconds_total"] / worker["updates_processed_total"]

    ms = {node: {stage: 1000 * it[stage] / it["ticks_total"] for stage in STAGES} for node, it in grown.items()}
    finished = {node: sum(stages.values()) for node, stages in ms.items()}
    last = max(finished, key=finished.__getitem__)
    return [
        f"{median(lambda worker: worker['ticks_total'] / worker['at']):.1f}",
        *(f"{ranked(finished.values(), share):.0f}" for share in (0.5, 0.9, 1)),
        " / ".join(f"{statistics.median(stages[stage] for stages in ms.values()):.0f}" for stage in STAGES),
        last,
        *(f"{figure(grown[last]) / median(figure):.2f}" for figure in (updates, cost)),
    ]


def main() -> None:
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    run = Run([Path(folder) for folder in sys.argv[1:]])
    run.print_phases()
    run.print_requests()
    run.print_shares()
    run.print_ticks()
    run.print_peaks()


if __name__ == "__main__":
    main()
