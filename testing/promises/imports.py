"""A client that imports rows beside the producers. A committed import is recorded as a batch, and is judged as one."""

import numpy as np
import pyarrow as pa
from record import NOT_SENT, UNKNOWN, error_code, now
from schema import HUBS, MANIFESTS

from clients import Writer

STEP_ROWS = 16_384  # An import of more rows may reach the views in steps, in the milliseconds before its stamp.
MAX_STEPS = 10


class Importer(Writer):
    """Stages a few parts through any gateways, and commits most of them, in another order."""

    def __init__(self, run, table):
        super().__init__(run, f"import-{table}", table, 0, 0)

    def event_times(self, n):
        return pa.array(((now() - self.numbers.uniform(0, 3000, n)) * 1000).astype("int64"), pa.timestamp("us", "UTC"))

    def rows_of_part(self, n):
        if self.table != "legs":
            return self.make(n)[1]
        ids, below = self.ids(n), self.numbers.integers
        return pa.table(dict(id=ids, waybill=below(0, MANIFESTS, n), hub_id=below(0, HUBS, n), moment=ids % 1000))

    def request(self, options, body, kind):
        headers = {"Content-Type": kind, "Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(self.sequence)}
        while True:
            result = self.call("POST", f"/v1/tables/{self.table}/rows?{options}", body, headers=headers, timeout=20)
            if result["status"] not in (NOT_SENT, *UNKNOWN) or self.run.give_up.value:
                return result
            self.rest(0.1, 0.3)

    def stage(self, rows):
        """The part's name and its accepted rows, unless it was refused."""
        result = self.request(
            "op=stage&within=" + ("5" if self.table == "scans" else "60"), *self.encode(rows, "arrow")
        )
        if result["status"] not in (200, 207):
            return self.log("import-refused", **result)
        accepted = np.ones(len(rows), bool)
        accepted[[refusal["row"] for refusal in result["answer"]["refused"]]] = False
        if accepted.sum() == result["answer"]["accepted"]:
            return result["answer"]["part"], rows.filter(accepted)

    def step(self):
        self.rest(3, 25)
        if not self.going():
            return
        self.sequence += 1
        t0, size = now(), self.random.choice([1_000, 1_000, 3_000, 25_000])
        staged = [self.stage(self.rows_of_part(size)) for _ in range(self.random.randint(1, 4))]
        parts = [part for part in staged if part and self.random.random() < 0.85]
        self.random.shuffle(parts)
        if not parts:
            return
        names = ", ".join(f'"{name}"' for name, _ in parts)
        result = self.request("op=commit", f'{{"parts": [{names}]}}', "application/json")
        if result["status"] not in (200, NOT_SENT, *UNKNOWN):
            return self.log("import-refused", **result)
        rows = pa.concat_tables([rows for _, rows in parts], promote_options="default")
        span = self.recorder.keep(self.encode(rows, "arrow")[0])
        self.log("batch", table=self.table, op="insert", sequence=self.sequence, t0=t0, span=span)
        self.log("post", sequence=self.sequence, why="send", **result)
        if result["status"] == 200 and self.random.random() < 0.3:
            again = self.request("op=commit", f'{{"parts": [{names}]}}', "application/json")
            self.log("post", sequence=self.sequence, why="repeat", **again)


def group(run):
    return [Importer(run, table) for table in ("scans", "parcels", "legs")]


def check(judge):
    """Returns the table, and the first and the last stamp, of each import that may have taken several steps."""
    for event in judge.history["import-refused"]:
        is_documented = event["status"] in (NOT_SENT, *UNKNOWN, 422) or error_code(event) == "serialization_failure"
        judge.expect("status", is_documented or judge.during("renamed", event), lambda event=event: judge.brief(event))
        judge.notes["imports and parts that were refused"] += 1
    large = (
        batch for batch in judge.applied if batch["client"].startswith("import-") and len(batch["rows"]) > STEP_ROWS
    )
    return [(batch["table"], batch["stamp"] - MAX_STEPS, batch["stamp"]) for batch in large]
