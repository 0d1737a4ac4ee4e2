#!/usr/bin/env python3
"""Draws what compare.py printed: a bar for each median, and a dot for each run. Arguments: RESULTS PICTURE."""

import csv
import sys
from collections import defaultdict
from statistics import median

from matplotlib import pyplot

OURS = "#2f6fb0"
COLOURS = {"DeltaFlow": OURS, "DeltaFlow's dataflow": OURS, "differential": "#8a8a8a", "dbsp": "#c8c8c8", "Flink": "#d9b98a"}

results, picture = sys.argv[1:]
panels = {title: defaultdict(lambda: defaultdict(list)) for title in ("Libraries", "Whole systems")}
for engine, queries, step, rate, _ in csv.reader(open(results)):
    case = f"{queries} queries" + (step and f",\nsteps of {int(step):,}")
    panels["Libraries" if step else "Whole systems"][engine][case].append(int(rate) / 1e6)

figure, plots = pyplot.subplots(1, len(panels), figsize=(10, 3.8), sharey=True, layout="constrained", width_ratios=[5, 2])
for plot, (title, engines) in zip(plots, panels.items()):
    width = 0.8 / len(engines)
    for position, engine in enumerate(sorted(engines, key=list(COLOURS).index)):
        cases = engines[engine]
        places = [number - 0.4 + (position + 0.5) * width for number in range(len(cases))]
        plot.bar(places, list(map(median, cases.values())), 0.95 * width, color=COLOURS[engine], label=engine)
        for place, rates in zip(places, cases.values()):
            plot.plot([place] * len(rates), rates, "k.")
        plot.set_xticks(range(len(cases)), cases)
    plot.set_title(title)
    plot.legend(frameon=False)
plots[0].set_ylabel("millions of scans a second, on 8 cores")
figure.savefig(picture, dpi=110)
