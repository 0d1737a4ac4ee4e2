#!/usr/bin/env python3
"""Draws what compare.py printed: a bar for each median, and a dot for each run. Arguments: RESULTS PICTURE."""

import csv
import sys
from collections import defaultdict
from statistics import median

from matplotlib import pyplot

results, picture = sys.argv[1:]
panels = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
for engine, queries, step, rate, _ in csv.reader(open(results)):
    title = "Libraries, on the core queries" if step else "Whole systems"
    case = f"steps of {int(step):,}" if step else f"{queries} queries"
    panels[title][engine][case].append(int(rate) / 1e6)

figure, plots = pyplot.subplots(1, len(panels), figsize=(10, 3.6), sharey=True, layout="constrained")
for plot, (title, engines) in zip(plots, panels.items()):
    for engine, cases in engines.items():
        shift, colour = (-0.2, "#2f6fb0") if "DeltaFlow" in engine else (0.2, "#b8b8b8")
        places = [number + shift for number in range(len(cases))]
        plot.bar(places, list(map(median, cases.values())), 0.38, color=colour, label=engine)
        for place, rates in zip(places, cases.values()):
            plot.plot([place] * len(rates), rates, "k.")
        plot.set_xticks(range(len(cases)), cases)
    plot.set_title(title)
    plot.legend(frameon=False)
plots[0].set_ylabel("millions of scans a second, on 8 cores")
figure.savefig(picture, dpi=110)
