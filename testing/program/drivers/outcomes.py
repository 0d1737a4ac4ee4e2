"""Checks against the engine at the given URL that the Python producer reports only outcomes that are true."""

import os
import socket
import sys
from datetime import datetime, timedelta, timezone
from unittest import TestCase

import pyarrow
from deltaflow import Client, Failure, LiveQuery, Producer

client = Client(sys.argv[1])


def count(table):
    return client.sql(f"SELECT count(*) FROM {table}").rows[0][0]


def failure_of(send, *arguments):
    try:
        send(*arguments)
    except (Failure, RuntimeError) as failure:
        return failure
    raise AssertionError("it was acknowledged")


def in_a_fork(work):
    if (child := os.fork()) == 0:
        work()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


class HoldsBackItsFirstRequest(Client):
    """The first request stays on its way, as at a paused gateway, until `release` is called."""

    held = None

    def before_a_mark(self):
        pass

    def request(self, connection, path, body, headers, timeout_s):
        if not self.held:
            self.held = (path, body, headers)
            raise TimeoutError
        if "op=mark" in path:
            self.before_a_mark()
        return super().request(connection, path, body, headers, timeout_s)

    def release(self):
        client.retry(*self.held, give_up_after_s=60)


def forked_producers_do_not_pass_for_each_other():
    client.sql("CREATE TABLE forks (n int)")
    producer, named = Producer(client), Producer(client, "depot")
    producer.insert("forks", [{"n": 1}])
    for _ in range(2):
        in_a_fork(lambda: producer.insert("forks", [{"n": 1}]))
    in_a_fork(lambda: failure_of(named.insert, "forks", [{"n": 1}]))
    producer.insert("forks", [{"n": 1}])
    assert count("forks") == 4


def a_fork_does_not_use_its_parents_connection():
    class NotesItsPorts(Client):
        def request(self, connection, *rest):
            response = super().request(connection, *rest)
            ports.append(connection.sock.getsockname())
            return response

    def ask():
        noter.retry("/v1/head", None, {}, give_up_after_s=60)
        assert ports[-1] not in ports[:-1]

    ports = []
    noter = NotesItsPorts(client.url)
    ask()
    in_a_fork(ask)


def a_refused_batch_is_never_applied_later():
    client.sql("CREATE TABLE narrow (n int)")
    for table, cure in [("narrow", "ALTER TABLE narrow ADD door int"), ("absent", "CREATE TABLE absent (door int)")]:
        holder = HoldsBackItsFirstRequest(client.url)
        refusal = failure_of(Producer(holder).insert, table, [{"door": 7}])
        client.sql(cure)
        assert failure_of(holder.release).status == 409
        assert count(table) == 0 and not refusal.is_in_doubt


def a_named_producer_can_start_again_at_a_batch_that_failed():
    closed = socket.socket()
    closed.bind(("127.0.0.1", 0))
    urls = [f"http://127.0.0.1:{closed.getsockname()[1]}", client.url]
    clients = {"unanswered": HoldsBackItsFirstRequest(client.url), "unsent": Client(urls)}
    for name, first in clients.items():
        first.url = first.urls[0]
        failure = failure_of(Producer(first, name).insert, name, [{"n": 1}])
        assert (failure.status, failure.is_in_doubt) == ((404, False) if name == "unsent" else (0, True))
        client.sql(f"CREATE TABLE {name} (n int)")
        assert Producer(client, name).insert(name, [{"n": 1}]).accepted == 1


def a_copy_that_is_applied_after_a_refusal_gives_its_receipt():
    holder = HoldsBackItsFirstRequest(client.url)
    holder.before_a_mark = lambda: (client.sql("CREATE TABLE IF NOT EXISTS overtaken (n int)"), holder.release())
    assert Producer(holder).insert("overtaken", [{"n": 1}]).accepted == 1
    assert count("overtaken") == 1


def a_frame_that_is_applied_in_part_says_which_rows_were():
    client.sql("CREATE TABLE parcels (id int NOT NULL)")
    failure = failure_of(Producer(client).insert_frame, "parcels", pyarrow.table({"id": [*range(100_001), None]}))
    assert (failure.code, failure.rows_done, failure.rows_in_doubt) == ("partly_applied", count("parcels"), 0)
    assert [refusal["row"] for refusal in failure.problem["rows"]] == [100_001]


def late_rows_of_a_frame_keep_no_others_out():
    client.sql("CREATE TABLE scans (at timestamptz) WITH (event_time = 'at', lateness = '6 hours')")
    now = datetime.now(timezone.utc)
    late = [now - timedelta(hours=7)]
    receipts = Producer(client).insert_frame("scans", pyarrow.table({"at": late * 60_000 + [now] * 50_000}))
    assert [refusal["row"] for receipt in receipts for refusal in receipt.refused] == list(range(60_000))
    refusal = failure_of(Producer(client).insert_frame, "scans", pyarrow.table({"at": late * 110_000}))
    assert (refusal.status, len(refusal.problem["rows"]), count("scans")) == (422, 110_000, 50_000)


def a_live_query_drops_no_offset_and_no_column():
    client.sql("CREATE TABLE visits (id int, at timestamp)")
    at = datetime(2027, 1, 3, 10, tzinfo=timezone(timedelta(hours=2)))
    receipt = Producer(client).insert("visits", [{"id": 1, "at": at}])
    with LiveQuery(client, "SELECT id FROM visits WHERE at = $1", [at]) as live:
        assert live.rows(receipt.time, 120) == [{"id": 1}]
    with LiveQuery(client, "SELECT id FROM visits WHERE at = ANY($1)", [[at]]) as live:
        assert live.rows(receipt.time, 120) == [{"id": 1}]
    with LiveQuery(client, "SELECT id, at AS id FROM visits") as live, TestCase().assertRaises(ValueError):
        live.rows(receipt.time, 120)


def a_live_query_takes_the_strings_in_a_list_of_json_for_strings():
    client.sql("CREATE TABLE tags (id int, v jsonb)")
    receipt = Producer(client).insert("tags", [{"id": 1, "v": "17"}, {"id": 2, "v": 17}])
    with LiveQuery(client, "SELECT id FROM tags WHERE v = ANY($1)", [["17", {"a": "b"}]]) as live:
        assert live.rows(receipt.time, 120) == [{"id": 1}]


for check in sys.argv[2:]:
    globals()[check]()
