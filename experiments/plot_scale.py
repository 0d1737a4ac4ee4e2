#!/usr/bin/env python3
"""Draws the picture in `docs/scale.md` from that page's figures. Needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

NODES = ["12", "100", "300", "1,000"]
PANELS = {
    "Freshness at 100,000 scans a second, ms": {"p50": [131, 130, 95, 246], "p99": [175, 170, 146, 381]},
    "Highest rate tried that held, thousands a second": {"3 stores": [400, 2000, 2000, 500]},
    "Busiest of each role at 100,000 a second, cores": {
        "store": [0.22, 0.43, 0.56, 0.32],
        "gateway": [0.26, 0.28, 0.30, 0.16],
        "sequencer": [0.10, 0.11, 0.19, 0.15],
        "etcd": [0.14, 0.18, 0.14, 0.11],
    },
}

figure, panels = plt.subplots(1, len(PANELS), figsize=(13, 3.4), layout="constrained")
for panel, (title, lines) in zip(panels, PANELS.items()):
    for label, values in lines.items():
        panel.plot(NODES, values, marker="o", label=label)
    panel.set(xlabel="nodes", ylim=(0, 1.3 * max(map(max, lines.values()))))
    panel.set_title(title, fontsize=11)
    panel.spines[["top", "right"]].set_visible(False)
    panel.legend(frameon=False, loc="upper left")
figure.savefig(Path(__file__).parent.parent / "docs/pictures/scale.png", dpi=100)
