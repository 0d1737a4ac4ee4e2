"""A table with a version column, and sinks into tables, with their checks. Plain dictionaries are the oracle here.

`statuses` has versions, and a sink that applies deletes copies it to `mirror`. `events` keeps its rows for a few
seconds, and sinks that ignore deletes write each of them to `kept`, and each parcel's last one to `latest`.
"""

import bisect
import collections
import datetime
import json

import rig
from record import NOT_SENT, UNKNOWN, call, now
from triggers import Scenario

KEYS, PARTS = 120, 10  # A purge names the keys that leave one remainder when they are divided by PARTS.
RETENTION_MS = 8_000
NEVER = 2**62
DEFINITIONS = f"""
    CREATE TABLE statuses (parcel int PRIMARY KEY, version bigint, note bigint) WITH (version_column = 'version');
    CREATE MATERIALIZED VIEW v_statuses AS SELECT * FROM statuses;
    CREATE TABLE mirror (parcel int PRIMARY KEY, version bigint, note bigint);
    CREATE SINK to_mirror FROM v_statuses INTO TABLE mirror;
    CREATE TABLE events (parcel int NOT NULL, id bigint NOT NULL, at timestamptz NOT NULL) WITH (append_only = true,
        partition_by = 'parcel', event_time = 'at', lateness = '3 seconds', retention = '{RETENTION_MS} ms');
    CREATE MATERIALIZED VIEW v_events AS SELECT parcel, id FROM events;
    CREATE TABLE kept (parcel int, id bigint PRIMARY KEY);
    CREATE SINK to_kept FROM v_events INTO TABLE kept (deletes = 'ignore');
    CREATE MATERIALIZED VIEW v_last_events AS SELECT DISTINCT ON (parcel) * FROM events ORDER BY parcel, at DESC;
    CREATE TABLE latest (parcel int PRIMARY KEY, id bigint, at timestamptz) WITH (version_column = 'at');
    CREATE SINK to_latest FROM v_last_events INTO TABLE latest (deletes = 'ignore')"""
SINK_TABLES = ["mirror", "kept", "latest"]
QUERIES = {name: f"SELECT parcel, version, note FROM {name}" for name in ("statuses", "v_statuses", "mirror")}
QUERIES.update({name: f"SELECT parcel, id FROM {name}" for name in ("kept", "latest")})


class Producer(Scenario):
    """Sends one batch at a time until its outcome is known."""

    def send(self, table, op, rows):
        self.sequence += 1
        headers = {"Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(self.sequence)}
        headers["Content-Type"] = "application/x-ndjson"
        path = f"/v1/tables/{table}/rows" + "?op=delete" * (op == "delete")
        body = "".join(json.dumps(row) + "\n" for row in rows)
        batch = dict(table=table, op=op, rows=rows, sequence=self.sequence)
        self.log("fact-batch-begun", **batch, t0=now())
        self.log("fact-batch", **batch, **self.settled(lambda: self.call("POST", path, body, headers=headers)))

    def new_id(self):
        self.rounds += 1
        return self.rounds * 10 + int(self.name[-1])


class StatusProducer(Producer):
    """Versions rise with time, but many are far behind, and many are equal."""

    def step(self):
        chance = self.random.random()
        rows = [dict(parcel=self.random.randrange(KEYS)) for _ in range(self.random.randint(1, 12))]
        for row in rows * (chance > 0.08):
            row["version"] = int(now() / 1000) - self.random.choice([0, 0, 1, self.random.randrange(40)])
        for row in rows * (chance > 0.25):
            row["note"] = self.new_id()
        self.send("statuses", "upsert" if chance > 0.25 else "delete", rows)
        self.rest(0.05, 0.3)


class EventProducer(Producer):
    def step(self):
        rows = []
        for _ in range(self.random.randint(1, 3)):
            number = self.new_id()
            # The last digits of the microseconds differ, so two events hardly ever tie. If they do, either may win.
            micros = int(now() - self.random.choice([0, self.random.randrange(2500)])) * 1000 + number // 10 % 1000
            at = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc) + datetime.timedelta(microseconds=micros)
            rows.append(dict(parcel=self.random.randrange(KEYS), id=number, at=at.isoformat()))
        self.send("events", "upsert", rows)
        self.rest(0.1, 0.4)


class Purger(Scenario):
    def step(self):
        self.rest(8, 30)
        if not self.going():
            return
        table, part = self.random.choice(["statuses", "statuses", "events"]), self.random.randrange(PARTS)
        verb = self.random.choice(["PURGE", "PURGE IN PLACE"])
        self.define("fact-purge", f"{verb} FROM {table} WHERE parcel % {PARTS} = {part}", (), 2, value=[table, part])


class Pauser(Scenario):
    """Pauses a sink, often for longer than the retention."""

    def step(self):
        self.rest(3, 15)
        sink = "to_" + self.random.choice(SINK_TABLES)
        self.define("pause-sink", f"ALTER SINK {sink} PAUSE")
        self.rest(1, 20)
        self.define("pause-sink", f"ALTER SINK {sink} RESUME")


class Inspector(Scenario):
    def step(self):
        name = self.random.choice(list(QUERIES))
        self.log("fact-read", **read(self.sql, name))
        self.rest(0.2, 1)


def delivered(sql):
    """The time up to which each sink says that it has filled its table, and what else it says."""
    answer = sql("SHOW SINKS")["answer"] or {}
    names = [column["name"] for column in answer.get("columns", [])]
    return {sink["name"]: sink for sink in (dict(zip(names, row, strict=True)) for row in answer.get("rows", []))}


def read(sql, name):
    sink = delivered(sql).get("to_" + name, {}) if name in SINK_TABLES else {}
    return dict(name=name, complete=sink.get("complete") or 0, sink=sink, **sql(QUERIES[name]))


def read_when_delivered(address, token, log, time, limit_s, restored=False):
    """Waits for the sinks to deliver `time`, and reads everything. A `restored` engine has nothing after that time."""

    def sql(text):
        return call(address, "POST", "/v1/sql", text, timeout=60, token=token)

    def is_read(name):
        if name in SINK_TABLES:
            sql(f"ALTER SINK to_{name} RESUME")
        last[name] = read(sql, name)
        log("fact-read", **last[name], restored=time if restored else None)
        return last[name]["status"] == 200 and (name not in SINK_TABLES or last[name]["complete"] >= time)

    last = {}
    for name in QUERIES:
        readable = rig.until(lambda name=name: is_read(name), limit_s, 0.5)
        log("readable", name=f"{'the restored ' * restored}{name} {last[name]['sink'] or ''}", readable=readable)


def group(run):
    producers = [StatusProducer(run, "statuses-1"), StatusProducer(run, "statuses-2"), EventProducer(run, "events-3")]
    others = [Purger(run, "fact-purger"), Pauser(run, "pauser")] if run.ddl != "none" else []
    return [*producers, *others, Inspector(run, "inspector-1"), Inspector(run, "inspector-2")]


Purge = collections.namedtuple("Purge", "part earliest latest")
Event = collections.namedtuple("Event", "parcel id at_ms stamp")


class Facts:
    """What the tables held at each time, from the acknowledgements alone."""

    def __init__(self, judge):
        history = judge.history
        settled = [batch for batch in history["fact-batch"] if batch["status"] not in (NOT_SENT, *UNKNOWN)]
        known = {(batch["client"], batch["sequence"]) for batch in settled}
        unknown = [batch for batch in history["fact-batch-begun"] if (batch["client"], batch["sequence"]) not in known]
        self.known_before = min((judge.told_by(batch["t0"]) for batch in unknown), default=NEVER)
        for batch in settled:
            is_late = batch["table"] == "events" and batch["status"] in (207, 422)
            judge.expect("status", batch["status"] == 200 or is_late, lambda batch=batch: judge.brief(batch))
        applied = [batch for batch in settled if batch["status"] in (200, 207)]
        applied.sort(key=lambda batch: (batch["answer"]["time"], batch["answer"]["order"]))

        self.purges = collections.defaultdict(list)
        for purge in (definition for definition in judge.definitions if definition.op == "fact-purge"):
            self.purges[purge.value[0]].append(Purge(purge.value[1], purge.earliest, purge.latest))

        self.events = {event.id: event for batch in applied if batch["table"] == "events" for event in events_of(batch)}
        changes = [(batch["answer"]["time"], 0, batch) for batch in applied if batch["table"] == "statuses"]
        changes += [(purge.latest, 1, purge) for purge in self.purges["statuses"]]
        self.times, self.states, rows, versions = [0], [{}], {}, {}
        for stamp, _, change in sorted(changes, key=lambda change: change[:2]):
            apply(change, rows, versions)
            if self.times[-1] < stamp:
                self.times.append(stamp)
                self.states.append(None)
            self.states[-1] = dict(rows)

    def statuses(self, first, last):
        """The table's contents from the time `first` to `last`, latest first, each with the time at which it began."""
        start, end = (bisect.bisect_right(self.times, time) for time in (first, last))
        return ((self.times[index], self.states[index]) for index in reversed(range(start - 1, end)))

    def purged_parts(self, table, first, last):
        """The parts of the keys that may have been purged after `first`, and by `last`."""
        return {purge.part for purge in self.purges[table] if purge.latest > first and purge.earliest <= last}

    def parts_in_doubt(self, first, last):
        """A purge whose answer was lost may have run twice. What its keys held between the two is unknown."""
        unsure = (purge for purge in self.purges["statuses"] if purge.earliest < purge.latest)
        return {purge.part for purge in unsure if purge.earliest <= last and first < purge.latest}

    def is_erased(self, event, time):
        """Whether a purge by `time` has named the event's parcel. It reaches the sinks' tables, expired rows too."""
        purges = (purge for purge in self.purges["events"] if purge.part == event.parcel % PARTS)
        return any(event.stamp <= purge.latest <= time for purge in purges)


def events_of(batch):
    refused = {refusal["row"] for refusal in batch["answer"]["refused"]}
    for row in (row for index, row in enumerate(batch["rows"]) if index not in refused):
        at_ms = datetime.datetime.fromisoformat(row["at"]).timestamp() * 1000
        yield Event(row["parcel"], row["id"], at_ms, batch["answer"]["time"])


def apply(change, rows, versions):
    """A change takes effect unless its version is lower than its key's. A purge forgets its keys altogether."""
    if isinstance(change, Purge):
        for parcel in range(change.part, KEYS, PARTS):
            rows.pop(parcel, None)
            versions.pop(parcel, None)
        return
    for row in change["rows"]:
        parcel = row["parcel"]
        if "version" in row:
            if row["version"] < versions.get(parcel, 0):
                continue
            versions[parcel] = row["version"]
        rows.pop(parcel, None)
        if change["op"] == "upsert":
            rows[parcel] = [parcel, row["version"], row["note"]]


def differences(rows, state, ignored_parts):
    got = {row[0]: row for row in rows}
    keys = (parcel for parcel in range(KEYS) if parcel % PARTS not in ignored_parts)
    wrong = [(got.get(parcel), state.get(parcel)) for parcel in keys if got.get(parcel) != state.get(parcel)]
    return wrong + [("a key twice", None)] * (len(got) < len(rows))


def wrong_in_statuses(facts, rows, _, time):
    _, state = next(facts.statuses(time, time))
    return differences(rows, state, facts.parts_in_doubt(time, time))


def wrong_at_moment(facts, rows, _, time):
    """A moment of the continuous backup lacks the keys that have been purged since."""
    _, state = next(facts.statuses(time, time))
    purged = facts.purged_parts("statuses", time, NEVER)
    return differences(rows, {parcel: row for parcel, row in state.items() if parcel % PARTS not in purged}, ())


def wrong_in_mirror(facts, rows, complete, time):
    """It equals the table at one time since `complete`, except that a later purge has taken rows out of it."""
    candidates = []
    for since, state in facts.statuses(min(complete, time), time):
        purged = facts.purged_parts("statuses", since, time)
        left = {parcel: row for parcel, row in state.items() if parcel % PARTS not in purged}
        candidates.append(differences(rows, left, facts.parts_in_doubt(since, time)))
        if not candidates[-1]:
            break
    return min(candidates, key=len)


def wrong_events(facts, rows, complete, time):
    """The rows that must not be there, and the events that must have been written."""
    events = [facts.events.get(number) for _, number in rows]
    wrong = [
        ("never sent, not yet sent, or purged", row, event)
        for row, event in zip(rows, events, strict=True)
        if not event or event.parcel != row[0] or event.stamp > time or facts.is_erased(event, time)
    ]
    due = [event for event in facts.events.values() if event.stamp <= min(complete, time)]
    return wrong, [e for e in due if e.parcel % PARTS not in facts.purged_parts("events", e.stamp - 1, time)]


def wrong_in_kept(facts, rows, complete, time):
    wrong, due = wrong_events(facts, rows, complete, time)
    present = {number for _, number in rows}
    return wrong + [("missing", event) for event in due if event.id not in present]


def wrong_in_latest(facts, rows, complete, time):
    wrong, due = wrong_events(facts, rows, complete, time)
    held = {parcel: facts.events[number].at_ms for parcel, number in rows if number in facts.events}
    return wrong + [("later than its parcel's row", event) for event in due if event.at_ms > held.get(event.parcel, 0)]


CHECKS = {
    "statuses": ("versions", wrong_in_statuses),
    "v_statuses": ("versions", wrong_in_statuses),
    "mirror": ("sink-applies", wrong_in_mirror),
    "kept": ("sink-keeps", wrong_in_kept),
    "latest": ("sink-keeps", wrong_in_latest),
}


def check_read(judge, facts, event):
    if event["status"] != 200:
        is_excused = event["status"] in (NOT_SENT, *UNKNOWN) or event["answer"]["error"]["code"] == "cancelled"
        return judge.expect("status", is_excused, lambda: f"{event['name']}: {judge.brief(event)}")
    time = event.get("restored") or event["answer"]["time"]
    if time >= facts.known_before:
        return
    name, find_wrong = ("versions", wrong_at_moment) if event.get("lacks_later_purges") else CHECKS[event["name"]]
    wrong = find_wrong(facts, event["answer"]["rows"], event["complete"], time)
    where = f"{event['name']}, read by {event['client']} at {judge.when(time)} and complete at {event['complete']}"
    checks = [f"restored-{name}"] if event.get("restored") else [name]
    judge.expect(checks, not wrong, lambda: f"{where}, has {len(wrong)} wrong rows, such as {wrong[:3]}")


def check(judge):
    facts = Facts(judge)
    for event in judge.history["fact-read"]:
        check_read(judge, facts, event)
