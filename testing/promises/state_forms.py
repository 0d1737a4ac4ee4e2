"""Samples /metrics, so that the report can say whether a run made state spill and key tables turn into runs."""

import re
import time

import rig


def watch(run, log):
    """Samples until the load ends."""
    key_tables, turned, spilled = set(), set(), {}
    while not run.stop.value:
        time.sleep(1 if key_tables else 0.1)
        status, text = rig.call(run.gateways[0], "GET", "/metrics", timeout=2, token=run.token)
        if status != 200:
            continue
        in_tables = positive(text, "operator_key_table_bytes")
        key_tables.update(in_tables)
        turned |= (key_tables & positive(text, "operator_bytes").keys()) - in_tables.keys()
        spilled = max(spilled, positive(text, "operator_spilled_bytes"), key=lambda sizes: sum(sizes.values()))
    log("state-forms", turned=sorted(turned), spilled=spilled)


def positive(text, metric):
    """The values of a metric that are above zero, by their labels."""
    series = re.findall(rf"^deltaflow_{metric}{{(.*)}} (\S+)$", text, re.MULTILINE)
    return {labels: float(value) for labels, value in series if float(value) > 0}
