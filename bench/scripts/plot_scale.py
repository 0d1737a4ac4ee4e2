#!/usr/bin/env python3
"""Draws the picture in `journal/figures-of-earlier-builds.md` from that entry's figures. Needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

NODES = ["12", "100", "300", "1,000"]
PANELS = {
    "Freshness at 100,000 scans a second, ms": {"p50": [88, 97, 95, 210], "p99": [131, 144, 134, 356]},
    "Highest rate tried that held, thousands a second": {"an earlier build, for 20 s": [400, 2000, 2000, 500]},
    "Busiest of each role at 100,000 a second, cores": {
        "store": [0.19, 0.20, 0.28, 0.23],
        "gateway": [0.26, 0.23, 0.28, 0.22],
        "sequencer": [0.12, 0.13, 0.21, 0.20],
        "etcd": [0.18, 0.13, 0.17, 0.12],
    },
}

figure, panels = plt.subplots(1, len(PANELS), figsize=(13, 3.4), layout="constrained")
for panel, (title, lines) in zip(panels, PANELS.items()):
    for label, values in lines.items():
        panel.plot(NODES, values, marker="o", label=label)
    panel.set(xlabel="nodes", ylim=(0, 1.3 * max(map(max, lines.values()))))
    panel.set_title(title, fontsize=11)
    panel.spines[["top", "right"]].set_visible(False)
    panel.legend(frameon=False, loc="upper left", ncols=2)
figure.savefig(Path(__file__).parents[2] / "docs/pictures/scale.png", dpi=100)
