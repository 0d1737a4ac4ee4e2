"""Shows that the checker can fail: it falsifies a real history in one way at a time, and each lie must be caught by its check."""
import json
import pyarrow as pa
import check
from record import History


def middle(events):
    events = list(events)
    return events[len(events) // 2]


def reads(history, how, view=None):
    return sorted((e for e in history["read"] if e["how"] == how and e["status"] == 200 and e["answer"]["rows"] and view in (None, e.get("view"))), key=lambda e: e["t0"])


def receipts(history, client): return [post for post in history["post"] if post["client"] == client and post["status"] in (200, 207)]


def first_receipts(history, client):
    """All the receipts of one of the producer's first batches."""
    return [post for post in receipts(history, client) if post["sequence"] == receipts(history, client)[10]["sequence"]]


def edit_stream(history, client, edit):
    """Lets `edit` change the lines of the subscriber's first long connection."""
    stream = next(stream for stream in history["stream"] if stream["client"].startswith(client) and len(stream["heard"]) > 8 and history.bytes(stream).count(b'"changes"') > 4)
    lines = [json.loads(line) for line in history.bytes(stream).splitlines()]
    edit(lines)
    stream["data"] = "".join(json.dumps(line) + "\n" for line in lines).encode()


def completes(lines): return [line for line in lines if "complete" in line]
def changes(lines, view): return [line for line in lines if line.get("view") == view and line.get("changes")]
def spoil(event): event["answer"]["rows"].pop()


def applied_but_never_sent(history):
    sequence = first_receipts(history, "scans-0")[0]["sequence"]
    history["batch"][:] = [batch for batch in history["batch"] if (batch["client"], batch["sequence"]) != ("scans-0", sequence)]


def acknowledged_but_lost(history):
    post = first_receipts(history, "scans-0")[0]
    history["batch"].append({**next(b for b in history["batch"] if (b["client"], b["sequence"]) == ("scans-0", post["sequence"])), "sequence": -1})
    history["post"].append({**post, "sequence": -1, "answer": {**post["answer"], "order": 999}})


def wrong_stamp(history):
    for post in first_receipts(history, "scans-1"): post["answer"]["time"] += 300


def fresh_row_refused(history):
    posts = first_receipts(history, "pings")
    batch = next(b for b in history["batch"] if (b["client"], b["sequence"]) == ("pings", posts[0]["sequence"]))
    micros = pa.ipc.open_stream(history.bytes(batch)).read_all()["ts"].cast(pa.int64()).to_numpy()
    for post in posts: post["answer"]["refused"].append({"row": int(abs(micros - post["answer"]["time"] * 1000).argmin()), "code": "too_late"})


def old_rows_accepted(history):
    for post in receipts(history, "scans-2"): post["answer"]["refused"] = []


def read_from_the_past(history):
    all_reads = reads(history, "view", "v_hub")
    all_reads[-1]["answer"] = all_reads[0]["answer"]


def too_stale(history): middle(reads(history, "stale"))["answer"]["time"] -= 60_000
def repeat_gets_another_stamp(history): next(post for post in history["post"] if post["why"] == "repeat" and post["status"] in (200, 207))["answer"]["time"] += 1
def dropped_change(history): edit_stream(history, "follow-scans-a", lambda lines: changes(lines, "v_hub")[-2]["changes"].pop())
def time_goes_back(history): edit_stream(history, "follow-total", lambda lines: completes(lines)[5].update(complete=completes(lines)[2]["complete"]))
def early_seal(history): edit_stream(history, "follow-total", lambda lines: completes(lines)[-1].update(sealed=completes(lines)[-1]["complete"]))
def torn_transaction(history): edit_stream(history, "follow-bank", lambda lines: lines.remove(changes(lines, "v_accounts")[1]))
def wrong_last_table(history): spoil(next(e for e in reads(history, "last") if e["query"] == "SELECT * FROM parcels"))
def lost_commit(history): spoil(next(e for e in reads(history, "last-bank") if e["query"].endswith("transfers")))
def lost_update(history): next(e for e in reads(history, "last-bank") if e["query"].endswith("counters"))["answer"]["rows"][0][1] = 1
def revoked_token_reads(history): history["revoked-read"][0]["status"] = 200
def history_gone(history): next(e for e in history["stream"] if e["client"] == "follow-bank" and e["after"]).update(status=410, data=b"", heard=[], answer={"error": {"code": "history_gone"}})
def status_500(history): middle(reads(history, "lookup")).update(status=500, answer={"error": {"code": "internal"}})
def node_exits(history): history["exit"].append(dict(node="worker-0", t0=0, reshaping=False, tail=""))
def over_budget(history): history["memory"][0]["peaks"]["worker-99"] = (1 << 20, 0)
def resend_accepts_more(history): middle(e for e in history["sent-again"] if e["status"] in (200, 207))["answer"]["accepted"] += 1
def swept_row_lost(history): spoil(next(e for e in history["ids"] if e["check"] == "sweep" and e["status"] == 200 and e["expected"]))
def stale_read_after_revocation(history): history["revoked-stale-read"][0].update(status=200, answer={"time": 2 ** 50})
def another_choice(history): edit_stream(history, "follow-choice", lambda lines: changes(lines, "v_choice")[0]["changes"].pop())


def resumed_into_another_view(history):
    for stream in history["swap-stream"]:
        if not stream["after"]: stream["data"] = history.bytes(stream).replace(b"[1,[1,", b"[1,[1,1")


def expired_row_noted(history): next(e for e in history["oldest-noted"] if e["status"] == 200)["answer"]["time"] += 7_000


def last_orders(history): return history["request-audit"][-1]["reads"][1]["answer"]["rows"]
def half_a_request(history): last_orders(history).pop()
def request_lost(history): last_orders(history).clear()
def failed_request_applied(history): last_orders(history).extend([next(e["id"] for e in history["request"] if e["spoiled"]), part] for part in (1, 2, 3))


def token_of_failed_request(history):
    number = next(e["id"] for e in history["request"] if e["spoiled"] and e["has_token"])
    history["request-audit"][-1]["reads"][0]["answer"]["rows"].append([f"order_{number}"])


def place_lost(history):
    history["fault"].clear()
    resumed = next(e for e in history["stream"] if e["client"] == "follow-bank" and e["after"])
    ended = [e for e in history["stream"] if e["chain"] == resumed["chain"] and e["t0"] < resumed["t0"] and e["heard"]][-1]
    ended["error"] = {"code": "unavailable"}
    history_gone(history)


def wrong_answers(history):
    """The oracle samples these, so all of them are spoiled."""
    for how in ("view", "as-of", "query", "lookup", "new-view", "archive"):
        for event in reads(history, how): spoil(event)


def wrong_live_queries(history):
    for stream in history["stream"]:
        if stream["how"] == "live": stream["data"] = history.bytes(stream).replace(b'"changes":[[1,', b'"changes":[[2,')


def last_facts(history, name): return [e for e in history["fact-read"] if e["name"] == name and e["client"] == "last" and e["status"] == 200][-1]["answer"]["rows"]
def older_version_wins(history): last_facts(history, "statuses")[0][1] -= 1
def sink_misses_a_delete(history): last_facts(history, "mirror").append([0, 0, 0])
def sink_loses_an_event(history): last_facts(history, "kept").remove(max(last_facts(history, "kept"), key=lambda row: row[1]))


def sink_keeps_an_older_event(history):
    last_facts(history, "latest")[:] = dict(sorted(last_facts(history, "kept"), reverse=True)).items()


FACT_LIES = [(older_version_wins, "versions"), (sink_misses_a_delete, "sink-applies"), (sink_loses_an_event, "sink-keeps"), (sink_keeps_an_older_event, "sink-keeps")]
LIES = [(applied_but_never_sent, "total"), (acknowledged_but_lost, "total"), (wrong_stamp, "total"), (fresh_row_refused, "late"), (old_rows_accepted, "too-late too-early"),
        (read_from_the_past, "order"), (too_stale, "stale"), (repeat_gets_another_stamp, "resend"), (dropped_change, "agree"), (time_goes_back, "monotonic"),
        (early_seal, "seal seal-lag"), (torn_transaction, "bank"), (wrong_last_table, "last"), (lost_commit, "bank"), (lost_update, "counter"), (revoked_token_reads, "revoke"),
        (history_gone, "resume"), (status_500, "status"), (node_exits, "alive"), (over_budget, "memory"),
        (wrong_answers, "reads as-of queries lookups backfill archive"), (wrong_live_queries, "live"),
        (resend_accepts_more, "altered-resend"), (swept_row_lost, "sweep"), (stale_read_after_revocation, "revoke-stale"), (another_choice, "same-choice"),
        (resumed_into_another_view, "resumed-name"), (place_lost, "kept-place"), (expired_row_noted, "expiry"),
        (half_a_request, "request"), (request_lost, "request"), (failed_request_applied, "request"), (token_of_failed_request, "request-token")]


def main(run):
    """Returns the exit code."""
    honest, missed = check.judge(History(run.out + "/history"), 0, run.jobs), 0
    lies = LIES + FACT_LIES * run.facts
    for lie, checks in lies:
        history = History(run.out + "/history")
        lie(history)
        judge = check.judge(history, 6 if lie.__name__ in ("wrong_answers", "wrong_live_queries") else 0, run.jobs)
        blind = [name for name in checks.split() if len(judge.violations[name]) <= len(honest.violations[name])]
        print(f"{lie.__name__.replace('_', ' '):28}", "MISSED by " + ", ".join(blind) if blind else "caught by " + checks, flush=True)
        missed += bool(blind)
    print(f"ERROR: the self-test missed {missed} of {len(lies)} lies" if missed else f"OK: the self-test caught all {len(lies)} lies")
    return 2 if missed else 0
