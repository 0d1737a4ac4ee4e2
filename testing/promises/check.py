"""Judges a history. Each check has a name, and PROMISES.md says which promises it covers."""
import bisect, collections, itertools, json, os, random, re, tempfile
import numpy as np, pyarrow as pa
import facts, imports, moments, oracle, passing_time, rig, whole_requests
from oracle import NEVER, Definition, Limit, Model, digest
from record import NO_ANSWER, NOT_SENT, UNKNOWN, History, error_code
from schema import *

REBUILDS = ("retention", "truncate", "purge", "replace", "replan", "suspend", "resume", "constraint")  # A view's history begins again after these.
RESUMABLE_MS = 55_000  # A minute is promised, and the rest allows for the request's way.
AFTERMATH_MS = 5_000  # A comparison this soon after an event also counts for the check named after that event.
RECOVERY_MS = 60_000  # How long after a fault the cluster may still be unavailable because of it.
LAG_MS = 1_000  # A view lags if it declares a time so far behind one that some client has been told.
Claim = collections.namedtuple("Claim", "checks digest source rows")


class Judge:
    def __init__(self, history):
        self.history, self.counts, self.violations, self.notes = history, collections.Counter(), collections.defaultdict(list), collections.Counter()
        self.claims = collections.defaultdict(list)  # (query, time) -> what the clients were told.
        self.wanted, self.sealed_at = {}, {}  # (query, time) -> its rank in the oracle's queue; time -> the seal of `v_final`.
        self.settings = history["settings"][0]

    def expect(self, checks, holds, what):
        """One comparison. `what` makes the message."""
        for check in checks.split() if isinstance(checks, str) else checks:
            self.counts[check] += 1
            if not holds: self.violations[check].append(what() if len(self.violations[check]) < 20 else "")

    def when(self, t): return f"{t:.0f} (+{(t - self.settings['t0']) / 1000:.1f} s)"
    def brief(self, event): return f"{event['client']} at {event.get('gateway')}, sent {self.when(event['t0'])}, got {event.get('status')} {json.dumps(event.get('error') or event.get('answer'))[:260]}"

    # What was known when.

    def read_streams(self):
        """Parses every subscription's lines into the changes before each `complete`."""
        self.streams = sorted(self.history["stream"], key=lambda stream: stream["t0"])
        for stream in self.streams:
            stream["steps"], pending = [], []
            for line in self.history.bytes(stream).splitlines():
                line = json.loads(line)
                if "complete" in line: stream["steps"].append((line["complete"], line["sealed"], pending)); pending = []
                elif "view" in line: pending.append(line)
            stream["unfinished"] = pending

    def find_order(self):
        """For each moment, the latest time that any client had been told by then."""
        answered = [event for kind in ("post", "read", "transfer", "increment") for event in self.history[kind] if event.get("status") in (200, 207)]
        answered += [attempt for event in self.history["define"] for attempt in event["attempts"] if attempt["status"] == 200]
        told = [(event["t1"], event["answer"]["time"]) for event in answered]
        told += [(heard, step[0]) for stream in self.streams for heard, step in zip(stream["heard"], stream["steps"])]
        def index(pairs):
            pairs = sorted(pairs)
            moments, times = [pair[0] for pair in pairs], [0, *itertools.accumulate((pair[1] for pair in pairs), max)]
            return lambda moment: times[bisect.bisect_left(moments, moment)]
        self.told_by = index(told)
        self.acknowledged_by = index((event["t1"], event["answer"]["time"]) for event in answered if event.get("kind") == "post")

    def find_definitions(self):
        self.definitions, ended = [], {(event["client"], event["t0"]): event for event in self.history["define"]}
        for begun in sorted(self.history["define-begun"], key=lambda event: event["t0"]):
            event = ended.get((begun["client"], begun["t0"]), {**begun, "t1": NEVER, "attempts": [dict(status=NO_ANSWER, t0=begun["t0"])]})
            unsure = [attempt for attempt in event["attempts"] if attempt["status"] in (*UNKNOWN, 500)]
            last = event["attempts"][-1] if event["attempts"] else dict(status=NOT_SENT)
            for attempt in event["attempts"]:
                describe = lambda: f"{event['text'][:120]}: {self.brief({**attempt, 'client': event['client']})}"
                self.expect("status", attempt["status"] != 500, describe)
                if event["op"] == "create-view": self.expect("accepted", error_code(attempt) not in ("not_supported", "too_complex"), describe)
            if last["status"] != 200 and not unsure: continue
            if "query" in event and not unsure: self.claim_answer(["returning"], {**event, **last}, last["answer"]["time"] - 1, rank=0)
            if last["status"] != 200 and event["op"] in ("constraint", "rename"): last = dict(status=200, answer={"time": int(event["t1"])})
            latest = last["answer"]["time"] if last["status"] == 200 and not any(attempt.get("timed_out") for attempt in unsure) else NEVER
            earliest = self.told_by(unsure[0]["t0"]) if unsure else latest
            self.definitions.append(Definition(event["op"], event.get("target") or event.get("role"), event.get("value"), min(earliest, latest), latest, event["t0"], event["t1"]))
            self.notes["definitions" + (" whose first answer was lost" if unsure else "")] += 1
        self.lateness = {name: Limit("lateness", name, self.definitions) for name, table in TABLES.items() if "lateness" in table}

    def rebuilt(self, query, since, moment):
        """Whether a view that the query reads may have been built again after the time `since`, by a statement sent before `moment`."""
        names = relations(query)
        return any(d.op in REBUILDS and d.target in names and d.latest >= since and d.t0 <= moment for d in self.definitions)

    def during(self, kind, event, **fields):
        """Whether an event of this kind overlapped the request."""
        return any(other["t0"] <= event["t1"] and event["t0"] <= other["t1"] for other in self.history[kind] if fields.items() <= other.items())

    # Batches.

    def check_batches(self):
        posts, self.applied = collections.defaultdict(list), []
        for post in self.history["post"]: posts[post["client"], post["sequence"]].append(post)
        for batch in self.history["batch"]:
            mine = posts[batch["client"], batch["sequence"]]
            rows = pa.ipc.open_stream(self.history.bytes(batch)).read_all()
            receipts = [post for post in mine if post["status"] in (200, 207) and post["why"] != "conflict"]
            self.check_resends(batch, mine, receipts)
            if receipts:
                answer = receipts[0]["answer"]
                refused = {refusal["row"]: refusal["code"] for refusal in answer["refused"]}
                self.expect("receipt", answer["accepted"] + len(refused) == len(rows) and (receipts[0]["status"] == 207) == bool(refused), lambda: self.brief(receipts[0]))
                self.expect("clock", batch["t0"] - 5000 <= answer["time"] <= receipts[0]["t1"] + 5000, lambda: self.brief(receipts[0]))
                self.expect("order", answer["time"] >= self.told_by(batch["t0"]), lambda: f"stamped before {self.told_by(batch['t0'])}: {self.brief(receipts[0])}")
                accepted = np.ones(len(rows), bool); accepted[list(refused)] = False
                self.applied.append(dict(table=batch["table"], op=batch["op"], stamp=answer["time"], order=answer["order"], rows=rows.filter(accepted), client=batch["client"],
                                         expired=answer.get("expired", 0), receipt=receipts[0]))
                self.check_lateness(batch, rows, refused, answer["time"], answer["time"], receipts[0])
            elif last := next((post for post in mine if post["status"] == 422 and post["why"] == "send"), None):
                codes = {refusal["row"]: refusal["code"] for refusal in last["answer"]["error"].get("rows", [])}
                self.check_lateness(batch, rows, {row: codes.get(row, error_code(last)) for row in range(len(rows))}, None, int(last["t1"]) + 1000, last)
            elif mine and mine[-1]["status"] == 409: self.applied_unstamped(batch, rows, mine[-1])
            else: self.expect("recover", False, lambda: f"batch {batch['sequence']} of {batch['client']} was never settled: " + (self.brief(mine[-1]) if mine else "not sent"))
        places = collections.Counter((batch["stamp"], batch["order"], batch["table"]) for batch in self.applied)
        for place, n in places.items(): self.expect("receipt", n == 1, lambda: f"{n} batches have the stamp and order {place}")

    def rewrites(self, batch, post):
        """The statements that wrote the batch's table anew between its first sending and this one."""
        return [d for d in self.definitions if d.op in ("truncate", "constraint") and d.target == batch["table"] and batch["t0"] < d.t1 and d.t0 < post["t1"]]

    def applied_unstamped(self, batch, rows, post):
        """The batch was applied at an unknown stamp. Its table is in doubt until a TRUNCATE that was under way, or else for good."""
        ends = [d.latest for d in self.rewrites(batch, post) if d.op == "truncate"]
        self.definitions.append(Definition("doubt", batch["table"], None, self.told_by(batch["t0"]), max(ends, default=NEVER), batch["t0"], post["t1"]))
        self.expect("rewritten" if self.rewrites(batch, post) else "resend", False, lambda: f"a resend did not tell the stamp: {self.brief(post)}")

    def check_resends(self, batch, posts, receipts):
        summary = lambda post: (post["answer"]["time"], post["answer"]["order"], post["answer"]["accepted"], [(r["row"], r["code"]) for r in post["answer"]["refused"]])
        for post in receipts[1:]:
            self.expect("resend", summary(post) == summary(receipts[0]), lambda: f"{self.brief(post)}, but before: {self.brief(receipts[0])}")
        if len(receipts) > 1: self.expect("resend", sum(not post["answer"]["duplicate"] for post in receipts) <= 1, lambda: f"twice not a duplicate: {self.brief(receipts[-1])}")
        for post in posts:
            if post["status"] in UNKNOWN or (post["status"] in (400, 404, 422) and self.during("renamed", post)): continue
            if post["status"] == 404 and self.rewrites(batch, post): self.expect("rewritten", False, lambda: f"during TRUNCATE or ADD CONSTRAINT: {self.brief(post)}")
            elif post["why"] == "conflict":
                self.expect("conflict", error_code(post) == "sequence_conflict", lambda: self.brief(post))
            elif post["status"] != 422 and self.rewrites(batch, post):
                self.expect("rewritten", post["status"] in (200, 207), lambda: f"a repeat after TRUNCATE or ADD CONSTRAINT: {self.brief(post)}")
            elif receipts and post["t0"] > receipts[0]["t1"]: self.expect("resend", post["status"] in (200, 207), lambda: f"a repeat: {self.brief(post)}")
            elif post["status"] == 422: self.expect("resend", not receipts, lambda: f"told that nothing was applied: {self.brief(post)}, and yet: {self.brief(receipts[0])}")
            else: self.expect("status", post["status"] in (200, 207), lambda: self.brief(post))

    def check_lateness(self, batch, rows, refused, stamp, latest_stamp, post):
        if "ts" not in rows.column_names: return self.expect("late", not refused, lambda: self.brief(post))
        micros = rows["ts"].cast(pa.int64()).to_numpy()
        codes = np.full(len(rows), "", object); codes[list(refused)] = list(refused.values())
        taken, far_ahead = codes == "", micros > (latest_stamp + EARLINESS_MS + 5000) * 1000
        in_time = (micros >= self.lateness[batch["table"]].bounds(latest_stamp)[1] * 1000) & ~far_ahead
        too_late = micros <= (self.lateness[batch["table"]].bounds(stamp)[0] - 5000) * 1000 if stamp else np.zeros(len(rows), bool)
        for check, judged, right in (("late", in_time, taken), ("too-late", too_late, codes == "too_late"), ("too-early", far_ahead, codes == "too_early")):
            if not judged.any(): continue
            self.counts[check] += int(judged.sum()) - 1
            wrong = np.flatnonzero(judged & ~right)
            self.expect(check, not len(wrong), lambda: f"{len(wrong)} rows, such as row {wrong[0]} of {batch['table']} with the event time {micros[wrong[0]] / 1000:.3f}: {self.brief(post)}")

    def check_seals(self):
        """No batch stamped after a `complete` has a row at or before its `sealed`."""
        for table in self.lateness:
            seals = sorted((t, sealed) for stream in self.streams if table in relations(stream.get("query") or " ".join(stream["views"])) for t, sealed, _ in stream["steps"] if sealed)
            times, highest = [seal[0] for seal in seals], list(itertools.accumulate((seal[1] for seal in seals), max))
            for batch in self.applied:
                i = bisect.bisect_left(times, batch["stamp"])
                if batch["table"] == table and i and "ts" in batch["rows"].column_names and len(batch["rows"]):
                    oldest = batch["rows"]["ts"].cast(pa.int64()).to_numpy().min()
                    self.expect("seal", oldest > highest[i - 1] * 1000, lambda: f"{highest[i - 1]} was sealed, and then a row of {oldest / 1000} was accepted: {self.brief(batch['receipt'])}")

    # Answers.

    def claim(self, checks, query, t, content, source, rows, rank):
        """`rows` gives the rows again if they turn out wrong. Lower ranks are recomputed first, and rank 0 always."""
        self.claims[query, t].append(Claim(checks, content, source, rows))
        self.wanted[query, t] = min(rank, self.wanted.get((query, t), 9))

    def claim_answer(self, checks, event, t=None, rank=1):
        query, rows = event["query"], [tuple(row) for row in event["answer"]["rows"]]
        if query.startswith("SELECT * FROM") and query.split()[3] in TABLES:
            query = query.replace("*", ", ".join(column["name"].removesuffix("_r") for column in event["answer"]["columns"]), 1)
        self.claim(checks, query, t or event["answer"]["time"], digest(rows), self.brief({**event, "answer": None}), lambda: rows, rank)

    def check_refusal(self, event, error):
        """A request that failed, or a subscription that was ended, must have a reason that the manual gives."""
        status, code, query = event["status"], error.get("code"), event.get("query") or " ".join(event["views"])
        if code == "view_suspended":
            ours = any(self.during("suspended", event, view=view) for view in relations(query))
            return self.expect("suspension", ours, lambda: self.brief(event))
        if status in (NOT_SENT, *UNKNOWN) or code in ("unavailable", "overloaded", "too_slow") or event["how"] == "guest": return
        since = event.get("as_of") or (event["steps"][-1][0] if event.get("steps") else event.get("after")) or self.told_by(event["t0"] - 1000)
        # A live query is its text, so it ends when a name in that text changes.
        if event["how"] == "live" and any(d.op == "rename" and d.target in relations(query) and d.latest >= since and d.t0 <= event["t1"] for d in self.definitions): return
        if status == 410 or code == "history_gone":
            if status == 200 and any(d.op == "lateness" and d.t0 < event["t1"] for d in self.definitions) and "lateness" in error["message"]: return
            if status == 200 and event["steps"] and event["t1"] - since <= RESUMABLE_MS:  # One that stays connected is owed the difference.
                return self.expect("carry-on", False, lambda: f"{query[:80]}, last complete {self.when(since)}, ended {self.when(event['t1'])}: {self.brief(event)}")
            if event["t1"] - since > RESUMABLE_MS or self.rebuilt(query, since, event["t1"]): return
            return self.expect("live-resume" if event["how"] == "live" else "resume", False, lambda: f"{query[:80]} after {self.when(since)}: {self.brief(event)}")
        if "v_ratio" in query and status == 409: return
        if status in (400, 404) and self.during("renamed", event): return
        if event["how"] == "archive" and "behind" in error.get("message", ""): return
        if event["how"] in ("query", "lookup") and (code == "too_large" or code == "cancelled" and self.rebuilt(query, self.told_by(event["t0"] - 1000), event["t1"])): return
        self.expect("status", False, lambda: f"{query[:80]}: {self.brief(event)}")

    def check_reads(self):
        for event in self.history["read"]:
            how, answer = event["how"], event["answer"]
            if event["status"] != 200:
                self.check_refusal(event, (answer or {}).get("error") or {}); continue
            self.expect("status suspension", True, None)
            if how == "as-of": self.expect("resume", answer["time"] == event["as_of"], lambda: self.brief(event))
            elif how == "stale":
                floor = max(event["not_before"], self.acknowledged_by(event["t0"] - event["age"]))
                self.expect("stale", answer["time"] >= floor, lambda: f"should be at {floor} or later, with an age of {event['age']} ms: {self.brief(event)}")
            else: self.expect("order", answer["time"] >= self.told_by(event["t0"]), lambda: f"{self.told_by(event['t0'])} had been declared: {event['query'][:60]}: {self.brief(event)}")
            if event.get("view") == "v_top": self.expect("sorted", answer["rows"] == sorted(answer["rows"], key=lambda row: (-row[1], row[0])), lambda: self.brief(event))
            check = {"view": "reads", "as-of": "as-of", "query": "queries", "lookup": "lookups", "stale": "lookups", "new-view": "backfill", "last": "last", "archive": "archive"}.get(how)
            if check: self.claim_answer([check], event, rank=0 if how in ("last", "new-view", "query") else 1 + (how == "stale" or event["client"].startswith("application")) / 2)
        for event in self.history["pages"]:
            times = [page["time"] for page in event["pages"]]
            keys = [row[0] for page in event["pages"] for row in page["rows"]]
            self.expect("pages", times == sorted(times), lambda: f"pages at the times {times}")
            event["keys"] = collections.Counter(tuple(row) for page in event["pages"] for row in page["rows"])

    def check_streams(self):
        """Sums each subscriber's changes, across its moves between gateways."""
        chains, dice = collections.defaultdict(list), random.Random(0)
        for stream in self.streams: chains[stream["chain"]].append(stream)
        stamps = sorted(d.latest for d in self.definitions if d.op not in ("access", "revoke"))
        for chain in chains.values():
            last, last_sealed = 0, None
            for position, stream in enumerate(chain):
                if stream["status"] != 200 or stream.get("error"): self.check_refusal(stream, stream.get("error") or (stream.get("answer") or {}).get("error") or {})
                if not stream["steps"]: continue
                if (stream.get("error") or {}).get("code") == "unavailable": self.check_ending(stream, chain[position + 1:])
                if stream["after"]: self.expect("live-resume" if stream["how"] == "live" else "resume", True, None)
                else:
                    sums, errors = collections.Counter(), collections.Counter()
                    self.expect("order", stream["steps"][0][0] >= self.told_by(stream["t0"]), lambda: f"opened at {stream['steps'][0][0]}, after {self.told_by(stream['t0'])} had been declared: {self.brief(stream)}")
                query = stream.get("query") or " ".join(stream["views"])
                if any(d.op in REBUILDS and d.target in relations(query) and stream["steps"][0][0] < d.latest <= stream["steps"][-1][0] for d in self.definitions): self.expect("carry-on", True, None)
                check = {"views": "views", "guest": "views", "pg": "pg-subscribe", "live": "live", "new-view": "backfill"}[stream["how"]]
                tables = [table for table in relations(query) if table in self.lateness]
                for index, (t, sealed, lines) in enumerate(stream["steps"]):
                    where = lambda: f"{stream['client']} at {stream['gateway']}, complete {self.when(t)}"
                    self.expect("monotonic", t >= last and (sealed or 0) >= (last_sealed or 0), lambda: f"{where()} with sealed {sealed}, after {last} with {last_sealed}")
                    cutoffs = [self.lateness[table].bounds(t) for table in tables]
                    if cutoffs: self.expect("seal-lag", sealed and min(low for low, _ in cutoffs) - 5000 <= sealed <= min(high for _, high in cutoffs), lambda: f"{where()}: sealed {sealed}, cutoffs {cutoffs}")
                    else: self.expect("seal-lag", sealed is None, lambda: f"{where()}: sealed {sealed}")
                    self.expect("format", len({(line["view"], line["time"]) for line in lines}) == len(lines), lambda: f"{where()}: a view has two lines for one time")
                    for line in lines:
                        changes, opening = [(diff, tuple(row)) for diff, row in line.get("changes", [])], index == 0 and not stream["after"]
                        self.expect("monotonic", (opening or last < line["time"]) and line["time"] <= t, lambda: f"{where()}: a change at {line['time']}, after {last} was complete")
                        self.expect("format", all(diff for diff, _ in changes) and len({row for _, row in changes}) == len(changes) and (changes or opening or line.get("errors")), lambda: f"{where()}: {json.dumps(line)[:200]}")
                        sums[line["view"]] += sum(diff * hash(row) for diff, row in changes)
                        errors[line["view"]] += sum(diff for diff, _ in line.get("errors", []))
                    near = bisect.bisect_right(stamps, t) > bisect.bisect_right(stamps, last - 120) if last else False
                    for view in stream["views"]:
                        if view in ("v_accounts", "v_transfers"): continue
                        if view == "v_final": self.sealed_at[t] = sealed
                        edge = index in (0, len(stream["steps"]) - 1)
                        rank = 1 if dice.random() < (0.8 if edge and check != "views" else 0.3 if edge or near else 0) else 2 if dice.random() < 0.04 else 3
                        lags = view in LAGGING_VIEWS and self.told_by(stream["heard"][index]) - t > LAG_MS and stream["heard"][index] - stream["t0"] > LAG_MS
                        if lags and dice.random() < 0.2: rank = 1
                        self.claim([check] + {"v_final": ["emit-final"], "v_ratio": ["errors"], **dict.fromkeys(SUBSCRIPTIONS["ranks"], ["rankings"]),
                                              **dict.fromkeys(JOURNEY_VIEWS, ["journeys"])}.get(view, []) + ["lagging"] * lags, stream.get("queries", {}).get(view) or stream.get("query") or f"SELECT * FROM {view}", t,
                                   digest(BROKEN) if errors[view] else sums[view], f"{stream['client']} at {stream['gateway']}",
                                   lambda args=(chain, position, index, view): self.replay(*args), rank)
                    last, last_sealed = t, sealed

    def check_ending(self, stream, later):
        """An end as `unavailable` may cost a subscriber its place only if a fault explains it."""
        self.notes["subscriptions that ended as unavailable"] += 1
        resumed = next((other for other in later if other["status"] in (200, 410)), None)
        faults = self.history["fault"]
        if not resumed or resumed["t1"] - stream["steps"][-1][0] > RESUMABLE_MS or any(f["t0"] <= stream["t1"] and stream["t1"] <= f["t1"] + RECOVERY_MS for f in faults): return
        self.expect("kept-place", resumed["status"] == 200, lambda: f"with no fault, ended {self.when(stream['t1'])}: {self.brief(stream)}, and then: {self.brief(resumed)}")

    def replay(self, chain, position, index, view):
        """A subscriber's rows of one view at one of its `complete` lines."""
        for i, stream in enumerate(chain[:position + 1]):
            if stream["steps"] and not stream["after"]: rows = collections.Counter()
            for _, _, lines in stream["steps"][:index + 1 if i == position else None]:
                for line in (line for line in lines if line["view"] == view):
                    for diff, row in line.get("changes", []) + [(diff, [message]) for diff, message in line.get("errors", [])]: rows[tuple(row)] += diff
        return list(rows.elements()) + [("a negative count", *row) for row in (-rows).elements()]

    def aftermaths(self):
        """The events that have a check named after them: (check, relation, from, until)."""
        events = [(f"after-{d.op}", d.target, d.latest, d.latest + AFTERMATH_MS) for d in self.definitions if d.op in (*REBUILDS, "add-column", "rename", "index", "lateness", "update", "delete")]
        events += [("after-backlog", "scans", batch["stamp"], batch["stamp"] + AFTERMATH_MS) for batch in self.applied if batch["client"] == "backlog"]
        events += [("after-import", batch["table"], batch["stamp"], batch["stamp"] + AFTERMATH_MS) for batch in self.applied if batch["client"].startswith("import-")]
        names = dict(kill="kill", restart="kill", kill_role="kill", pause="pause", pause_all="pause", slow="slow", cut="cut", cut_one_way="cut", partition="cut", cut_link="cut", lossy="cut", no_files="slow", old_machine="old-machine",
                     ambush="kill", long_outage="long-outage", kill_all="kill-all", reshard="reshard", replace_store="replace-store", upgrade="upgrade", rolling_restart="rolling-restart", resize="resize", rescale="rescale", set_zones="set-zones",
                     wrong_clock="wrong-clock", slow_disk="slow", full_disk="bad-disk", bad_syncs="bad-disk", pause_bucket="pause")
        events += [(f"after-{names[fault['fault']]}", None, fault["t0"], fault["t1"] + AFTERMATH_MS) for fault in self.history["fault"] if fault["fault"] in names]
        events += [("after-lost-zone", None, fault["t0"], fault["t1"] + AFTERMATH_MS) for fault in self.history["fault"] if fault["fault"].endswith("_zone")]
        return events + [("after-old-disk" if disk["old"] else "after-empty-disk", None, disk["t0"], disk["t0"] + 6 * AFTERMATH_MS) for disk in self.history["disk"]]

    def check_claims(self, seconds, jobs):
        with tempfile.TemporaryDirectory(dir=rig.SCRATCH) as folder:
            model, events = Model(self.applied, self.definitions, folder + "/model.duckdb"), self.aftermaths()
            self.notes["rows in the model"] = model.rows
            def compare(query, t, expected, more=()):
                tags = {check for check, target, start, end in events if start <= t <= end and (not target or target in relations(query))}
                content = digest(expected)
                for claim in self.claims[query, t]:
                    def difference():
                        got, right = collections.Counter(claim.rows()), collections.Counter(expected)
                        return (f"{query[:150]} at {self.when(t)}, {claim.source}: {len(got - right)} rows too many, such as {list(got - right)[:3]}; "
                                f"{len(right - got)} of {len(right)} missing, such as {list(right - got)[:3]}")
                    self.expect([*claim.checks, *tags, *more], claim.digest == content, difference)
            for (query, t), claims in self.claims.items():
                for other in claims[1:]: self.expect("agree" + " same-choice" * (query == FREE_CHOICE), other.digest == claims[0].digest, lambda: f"{query[:100]} at {self.when(t)}: {claims[0].source} and {other.source} differ")
            total = "SELECT * FROM v_total"
            times = sorted(t for query, t in self.claims if query == total and model.is_certain({"scans"}, t))
            for t, row in zip(times, model.totals(times) if times else []): compare(total, t, [row], ["total"])
            for batch in self.applied:
                if batch["table"] in model.retention and "ts" in batch["rows"].column_names and model.is_certain({batch["table"]}, batch["stamp"]):
                    micros, horizon = batch["rows"]["ts"].cast(pa.int64()).to_numpy(), model.retention[batch["table"]].bounds(batch["stamp"])[0]
                    self.expect("expired", (micros <= (horizon - 5000) * 1000).sum() <= batch["expired"] <= (micros <= horizon * 1000).sum(), lambda: self.brief(batch["receipt"]))
            dice = random.Random(0)
            queue = sorted(((rank, dice.random(), query, t) for (query, t), rank in self.wanted.items() if query not in (total, FREE_CHOICE) and ("v_final" not in query or t in self.sealed_at)))
            queue = [entry for entry in queue[:40_000] if model.is_certain(relations(entry[2]), entry[3])]
            questions = [(query, t, self.sealed_at.get(t)) for _, _, query, t in queue]
            for index, rows in oracle.evaluate(model, questions, sum(entry[0] == 0 for entry in queue), seconds, jobs):
                compare(*questions[index][:2], rows)
                self.notes["queries that DuckDB ran"] += 1
        for event in self.history["pages"]: self.check_pages(event)

    def check_pages(self, event):
        """A row that was the same at the time of every page must be on exactly one."""
        if self.counts["pages-whole"] >= 6: return
        contents = [next((claim.rows() for claim in self.claims.get(("SELECT * FROM v_heavy", page["time"]), [])), None) for page in event["pages"]]
        if None in contents: return
        lasting = {row for row in set.intersection(*map(set, contents)) if row[1] < 6}
        self.expect("pages pages-whole", all(event["keys"][row] == 1 for row in lasting) and all(tuple(row) in content for page, content in zip(event["pages"], map(set, contents)) for row in page["rows"]),
                    lambda: f"the pages at {[page['time'] for page in event['pages']]} lack or repeat {[row for row in lasting if event['keys'][row] != 1][:3]}, or have a wrong row")

    # Transactions.

    def balances(self, transfers):
        balances = dict.fromkeys(range(ACCOUNTS), OPENING_BALANCE)
        for _, source, target, amount in transfers: balances[source] -= amount; balances[target] += amount
        return set(balances.items())

    def check_transactions(self):
        outcomes = {tuple(event["row"]): dict(outcome="unknown") for event in self.history["transfer-begun"]} | {tuple(event["row"]): event for event in self.history["transfer"]}
        stamped = sorted((event["answer"]["time"], row) for row, event in outcomes.items() if event.get("status") == 200)
        for stream in (stream for stream in self.streams if "v_accounts" in stream["views"] and stream["steps"]):
            if not stream["after"]: held = {"v_accounts": collections.Counter(), "v_transfers": collections.Counter()}
            for index, (t, _, lines) in enumerate(stream["steps"]):
                for line in lines:
                    for diff, row in line["changes"]:
                        held[line["view"]][tuple(row)] += diff
                        event = outcomes.get(tuple(row))
                        if line["view"] == "v_transfers" and (stream["after"] or index):
                            self.expect("commit", diff == 1 and event and (event.get("status") != 200 or event["answer"]["time"] == line["time"]), lambda: f"the transfer {row} showed at {line['time']}: {event}")
                if lines:
                    held = {view: collections.Counter({row: n for row, n in rows.items() if n}) for view, rows in held.items()}
                    self.expect("bank", set(held["v_accounts"]) == self.balances(held["v_transfers"]), lambda: f"at {self.when(t)} the balances do not follow from the transfers")
                due = stamped[:bisect.bisect_left(stamped, (t + 1,))][-5:]
                self.expect("commit", all(row in held["v_transfers"] for _, row in due), lambda: f"at {self.when(t)} one of the transfers {due} is missing")
        last = {event["query"].split()[-1]: set(map(tuple, event["answer"]["rows"])) for event in self.history["read"] if event["how"] == "last-bank" and event["status"] == 200}
        if len(last) == 3:
            self.expect("bank", last["accounts"] == self.balances(last["transfers"]), lambda: "the last balances do not follow from the transfers")
            for row, event in outcomes.items():
                if event["outcome"] != "unknown": self.expect("commit", (row in last["transfers"]) == (event["outcome"] == "committed"), lambda: f"the transfer {row} was {event['outcome']}: {event}")
        for event in self.history["snapshot"]:
            self.expect("snapshot", set(map(tuple, event["accounts"])) == self.balances(event["transfers"]), lambda: f"two reads of one transaction, begun {self.when(event['t0'])}, disagree")
        increments = sorted((event["answer"]["rows"][0][0], event["answer"]["time"]) for event in self.history["increment"] if event["status"] == 200)
        for a, b in zip(increments, increments[1:]): self.expect("counter", a[0] < b[0] and a[1] <= b[1], lambda: f"the counter gave {a} and {b}")
        unsure = sum(event["status"] in (*UNKNOWN, 500) for event in self.history["increment"])
        for _, n in last.get("counters", []): self.expect("counter", len(increments) <= n <= len(increments) + unsure, lambda: f"the counter is {n} after {len(increments)} increments and {unsure} unknown ones")
        for event in self.history["increment"] + [event for event in self.history["transfer"] if "status" in event]:
            self.expect("status", event["status"] in (200, NOT_SENT, *UNKNOWN) or error_code(event) == "serialization_failure", lambda: self.brief(event))
        for event in self.history["migration"]:
            failed = event["spoiled"] or event["status"] not in (200, *UNKNOWN, 500)
            self.expect("migration", not (event["spoiled"] and event["status"] == 200), lambda: f"a late row was committed: {self.brief(event)}")
            for read in event["reads"]:
                if read["status"] == 200: self.expect("migration", not failed and read["answer"]["rows"] == [[3]], lambda: f"{read['answer']} for {self.brief(event)}")
                elif event["status"] == 200 and read["t0"] > event["t1"]: self.expect("migration", read["status"] != 404, lambda: f"{read['answer']} after {self.brief(event)}")

    # The clients of triggers.py.

    def check_scenarios(self):
        history, known = self.history, lambda event: event["status"] not in (NOT_SENT, *UNKNOWN)
        for event in history["scenario-statement"]: self.expect("status", event["accepted"], lambda: f"refused: {event['text']}")
        for event in filter(known, history["first-sent"]): self.expect("status", event["status"] in (200, 207), lambda: self.brief(event))
        summary = lambda event: (event["status"], *(event["answer"][key] for key in ("time", "order", "accepted")), [(r["row"], r["code"]) for r in event["answer"]["refused"]])
        for event in filter(known, history["sent-again"]):
            self.expect("altered-resend", event["status"] in (200, 207) and event["answer"]["duplicate"] and summary(event) == summary(event["first"]),
                        lambda: f"after {event['after']}: {self.brief(event)}, but before: {event['first']['answer']}")
        for event in filter(known, history["ids"]):
            if event["status"] != 200:
                self.expect("status", False, lambda: self.brief(event)); continue
            got, right = collections.Counter(row[0] for row in event["answer"]["rows"]), collections.Counter(event["expected"])
            self.expect(event["check"], got == right, lambda: f"{list(got - right)[:9]} are too many, and {list(right - got)[:9]} are missing: {self.brief(event)}")
        for event in filter(known, history["swap"]): self.check_swap(event, [stream for stream in history["swap-stream"] if stream["trial"] == event["trial"]])

    def check_swap(self, read, streams):
        """A subscriber that is let resume must arrive at what the name now stands for."""
        if read["status"] != 200: return self.expect("status", False, lambda: self.brief(read))
        self.expect("resumed-name", sorted(row[0] for row in read["answer"]["rows"]) == list(range(1, read["ids"] + 1)), lambda: self.brief(read))
        rows, last, resumed = collections.Counter(), 0, streams[-1]
        for stream in streams:
            pending = []
            for line in map(json.loads, self.history.bytes(stream).splitlines()):
                pending += line.get("changes", [])
                if "complete" in line:
                    for diff, row in pending: rows[tuple(row)] += diff
                    pending, last = [], line["complete"]
        if resumed["status"] == 410:
            self.expect("resumed-name", read["text"] or resumed["t1"] - resumed["after"] > RESUMABLE_MS, lambda: f"nothing was redefined: {self.brief(resumed)}")
        elif last >= read["answer"]["time"]:
            self.expect("resumed-name", {row: n for row, n in rows.items() if n} == dict.fromkeys(map(tuple, read["answer"]["rows"]), 1),
                        lambda: f"after {read['text']} a subscriber has {dict(rows)}: {self.brief(read)}")

    # Access, backups and the nodes.

    def check_access(self):
        for event in self.history["trespass"]:
            if event["status"] not in (NOT_SENT, *UNKNOWN): self.expect("grants", event["status"] in (400, 401, 403, 404), lambda: f"{event['path']} {event['body']}: {self.brief(event)}")
        for event in self.history["revoked-read"]:
            if event["status"] != NOT_SENT: self.expect("revoke", event["status"] != 200, lambda: self.brief(event))
        revoked = {d.target: d.latest for d in self.definitions if d.op == "revoke"}
        returned = {d.target: d.t1 for d in self.definitions if d.op == "revoke"}
        for event in self.history["revoked-stale-read"]:
            if event["status"] == NOT_SENT or event["role"] not in revoked: continue
            role = event["role"]
            self.expect("revoke-stale", event["status"] != 200 or (event["answer"]["time"] <= revoked[role] and event["t0"] - event["age"] <= returned[role]),
                        lambda: f"revoked at {self.when(revoked[role])}: {self.brief(event)}")
        for stream in self.streams:
            if stream.get("role") in revoked and stream["steps"]:
                latest = max([stream["steps"][-1][0]] + [line["time"] for line in stream["unfinished"]])
                self.expect("revoke", latest <= revoked[stream["role"]], lambda: f"revoked at {self.when(revoked[stream['role']])}, but was sent {self.when(latest)}: {self.brief(stream)}")

    def check_backups(self):
        for event in self.history["backup"]:
            if event["code"] == 0:
                t = int(re.findall(r"\d{13}", event["output"])[-1])
                self.expect("backup", t >= self.acknowledged_by(event["t0"]), lambda: f"a backup of {t} began after {self.acknowledged_by(event['t0'])} was acknowledged")
        for event in self.history["restored"]: self.expect("backup", not event["failure"], lambda: f"the restore failed: {event['failure']}")
        for event in self.history["restored-post"]:
            first = event["first"]
            self.expect("restored-resend", error_code(event) == "already_applied" or (event["status"] in (200, 207) and event["answer"]["duplicate"] and event["answer"]["time"] == first), lambda: f"first stamped {first}: {self.brief(event)}")
        for event in self.history["restored-subscription"]:
            if event["status"] != 503: self.expect("restored-gone", event["status"] == 410, lambda: self.brief(event))
        bank = {}
        for event in self.history["restored-read"]:
            self.expect("backup", event["status"] == 200 or any(d.op in ("rename", "suspend") and abs(d.t0 - event["time"]) < 30_000 for d in self.definitions), lambda: self.brief(event))
            if event["status"] != 200: continue
            if relations(event["query"]) or event["query"] == ARCHIVE_QUERY: self.claim_answer(["backup"], event, event["time"], rank=0)
            else: bank[event["query"].split()[-1]] = set(map(tuple, event["answer"]["rows"]))
        if len(bank) == 2: self.expect("backup", bank["accounts"] == self.balances(bank["transfers"]), lambda: "the restored balances do not follow from the transfers")

    def check_nodes(self):
        history = self.history
        for event in history["one-fault"]:
            is_meant_to_die = event["fault"] == "kill" or event["fault"] in ("full_disk", "wrong_clock") and event["node"] in event["dead"]
            self.expect("one-fault" + dict(slow=" one-slow", slow_disk=" one-slow", full_disk=" one-full").get(event["fault"], ""), event["served"] or len(event["dead"]) > is_meant_to_die, lambda: f"nothing was served for a minute from {self.when(event['t0'])}, with only this fault: {event['fault']} {event['node']}")
            self.notes["longest wait in ms under one fault"] = max(self.notes["longest wait in ms under one fault"], int(event["t1"] - event["t0"]))
        for event in history["one-zone"]:
            self.expect("one-zone", event["served"], lambda: f"nothing was served for a minute from {self.when(event['t0'])}, with only this fault: {event['fault']} {event['nodes']}")
            lost_at = max(fault["t0"] for fault in history["fault-begun"] if fault["t0"] <= event["t0"])
            rebuilds_begun = {begun["t0"] for begun in history["define-begun"] if begun["text"].startswith("PURGE REBUILD")}
            if any(d.t0 in rebuilds_begun and d.t0 < event["t1"] and d.t1 + AFTERMATH_MS > lost_at for d in self.definitions): continue  # That computes every view anew.
            self.expect("no-rebuild", not event["rebuilds"], lambda: f"views were computed anew by {self.when(event['t1'])}, with only this fault: {event['fault']} {event['nodes']}")
        for event in history["recovery"]: self.expect("recover", event["recovered"], lambda: f"no recovery from {self.when(event['t0'])} to {self.when(event['t1'])}:\n{event['detail']}")
        for event in history["readable"]: self.expect("recover", event["readable"], lambda: f"{event['name']} could not be read after the last fault")
        for event in history["clients-finished"]: self.expect("recover", event["finished"], lambda: "a client was still waiting for an answer, minutes after the last fault")
        for event in history["reshape"]: self.expect("reshape", event["finished"], lambda: f"{event['command']} never finished: {event['failures']}")
        for event in history["exit"]:  # An etcd member may exit, and a change of shape stops nodes.
            stopped = event["reshaping"] and not re.search(r"^error:|panicked|memory allocation", "\n".join(event["tail"].splitlines()[-2:]), re.M)
            # A bucket refuses a node whose clock is over 15 minutes wrong, which then cannot start.
            offsets = [s["value"] for s in history["switch"] if s["node"] == event["node"] and s["switch"] == "clock_offset_seconds" and s["t0"] <= event["t0"]]
            is_refused = "RequestTimeTooSkewed" in event["tail"] and bool(offsets) and abs(offsets[-1]) > 900
            self.expect("alive", event["node"].startswith("etcd") or stopped or is_refused or event.get("starved"), lambda: f"{event['node']} exited at {self.when(event['t0'])}:\n{event['tail'][-900:]}")
        for event in history["node-log"]: self.expect("alive", all("Too many open files" in panic for panic in event["panics"]), lambda: f"{event['node']}: {event['panics']}")
        number, unit = re.fullmatch(r"(\d+) ?([MG])iB", self.settings["memory"]).groups()
        budget = int(number) << (10 if unit == "G" else 0)
        for node, (peak, moment) in (history["memory"][0]["peaks"].items() if history["memory"] else []):
            if node.startswith(("worker", "gateway", "serve")):
                self.expect("memory", peak <= budget * 1.1, lambda: f"{node} took {peak} MiB of anonymous memory at {self.when(moment)}, with a budget of {budget} MiB")
            key = f"peak MiB of a {node.split('-')[0]}"
            self.notes[key] = max(self.notes[key], peak)
        for event in history["state-forms"]:
            self.notes["key tables seen to turn into runs"], self.notes["peak MiB spilled"] = len(event["turned"]), int(sum(event["spilled"].values())) >> 20
        self.notes["faults"] = len(history["fault"])


def judge(history, seconds, jobs):
    self = Judge(history)
    self.read_streams(); self.find_order(); self.find_definitions()
    self.check_batches(); self.check_seals(); self.check_reads(); self.check_streams()
    self.check_transactions(); self.check_scenarios(); self.check_access(); self.check_backups(); self.check_nodes()
    passing_time.check(self); whole_requests.check(self); facts.check(self); moments.check(self)
    self.definitions += [Definition("doubt", table, None, first, last, first, last) for table, first, last in imports.check(self)]
    self.check_claims(seconds, jobs)
    self.notes["batches applied"] = len(self.applied)
    return self


def promises():
    """Each promise's number and its checks, from the last column of PROMISES.md."""
    for line in open(os.path.dirname(os.path.abspath(__file__)) + "/PROMISES.md"):
        if re.match(r"\| P\d+[a-z]? ", line): yield line.split()[1], re.findall(r"`([a-z-]+)`", line.rstrip(" |\n").rsplit("|", 1)[1])


def report(judge, ignored=()):
    """Prints the verdicts, and returns the exit code: 0 if nothing was violated, 1 if something was, and 2 if the checker failed."""
    idle, uncovered = [], []
    for number, checks in promises():
        broken = [check for check in checks if judge.violations.get(check)]
        if not checks: uncovered.append(number)
        elif not broken and not any(judge.counts[check] for check in checks): idle.append(number)
        if checks:
            verdict = "VIOLATED" if broken else "not exercised" if number in idle else "held" if all(judge.counts[check] for check in checks) else "held in part"
            print(f"{number:5} {verdict:14}", ", ".join(f"{check} {judge.counts[check]:,}" + (f" ({len(judge.violations[check]):,} wrong)" if check in broken else "") for check in checks))
    print("Not covered:", " ".join(uncovered))
    print("; ".join(f"{what}: {n:,}" for what, n in sorted(judge.notes.items())))
    for check, messages in sorted(judge.violations.items()):
        if not check.startswith("after-"):
            for message in messages[:5]: print(f"VIOLATION of {check}: {message}")
    for event in judge.history["checker-error"]: print("The checker itself failed:", event["text"])
    failed = sorted(check for check, messages in judge.violations.items() if messages and check not in ignored)
    starved = [check for check in ("total", "views", "reads", "lookups", "last", "late") if not judge.counts[check]]
    if failed: print("BUG: these checks failed:", ", ".join(f"{check} ({len(judge.violations[check])})" for check in failed))
    elif starved or judge.history["checker-error"]: print("ERROR: the run proves nothing.", "These checks compared nothing: " + ", ".join(starved) if starved else "")
    else: print(f"OK: no violation; {len(idle)} covered promises were not exercised")
    return 1 if failed else 2 if starved or judge.history["checker-error"] else 0
