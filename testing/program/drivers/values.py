"""Sends seeded values of every type through each client and format, and reads them back through each client.

The arguments are the engine's URL and the `deltaflow` program. See `cluster/clients.rs`.
"""

import csv
import json
import random
import subprocess
import sys
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from uuid import UUID

import numpy
import pandas
import pyarrow
import pyarrow.parquet
from deltaflow import Client, LiveQuery, Producer

URL, PROGRAM = sys.argv[1:]
client = Client(URL)
producer = Producer(client)
draw = random.Random(1)
AMOUNT = Decimal("1234567890123456789.25")


def moment():
    return datetime(1700, 1, 1) + timedelta(microseconds=draw.getrandbits(54))


MAKERS = {
    "boolean": lambda: draw.random() < 0.5,
    "smallint": lambda: draw.getrandbits(16) - 2**15,
    "int": lambda: draw.getrandbits(32) - 2**31,
    "bigint": lambda: draw.getrandbits(64) - 2**63,
    "real": lambda: float(numpy.float32(draw.random() * 10 ** draw.randint(-9, 9))),
    # A double that was a real often lies halfway between two shortest decimals.
    "float8": lambda: float(numpy.float32(draw.random() * 1000)) * draw.choice([1, 1, 1, -1e-7, 2.0**43, 1e200]),
    "numeric(30, 6)": lambda: Decimal(draw.getrandbits(80)).scaleb(-6),
    "text": lambda: "".join(draw.choices('a,"\\\n é😀', k=draw.randint(1, 9))),
    "uuid": lambda: str(UUID(int=draw.getrandbits(128))),
    "bytea": lambda: draw.randbytes(5),
    "date": lambda: moment().date(),
    "time": lambda: time(draw.randrange(24), 1, 2, draw.randrange(10**6)),
    "timestamp": moment,
    "timestamptz": lambda: moment().replace(tzinfo=timezone(timedelta(hours=2))),
    "interval": lambda: timedelta(microseconds=draw.getrandbits(36)),
    "bigint[]": lambda: [draw.getrandbits(63), None],
}


def command(*arguments):
    return [PROGRAM, *arguments, "--http", URL.removeprefix("http://")]


def load(*arguments):
    return subprocess.run(command("load", *arguments), capture_output=True, text=True, check=False).stderr


def copy_in_typescript(source, target):
    subprocess.run(["node", Path(__file__).with_suffix(".mjs"), URL, source, target], check=True)


def texts(table, names):
    return client.sql(f"SELECT {', '.join(f'{name}::text' for name in names)} FROM {table} ORDER BY 1").rows


def every_type_goes_every_way():
    makers = {f"c{at}": make for at, make in enumerate(MAKERS.values())}
    names = ["id", *makers]
    rows = [{"id": id} | {name: make() if id else None for name, make in makers.items()} for id in range(100)]
    ways = ["python", "frame", "csv", "ndjson", "parquet", "typescript", "live"]
    columns = ", ".join(f"{name} {ty}" for name, ty in zip(names, ["int", *MAKERS], strict=True))
    client.sql(";".join(f"CREATE TABLE by_{way} ({columns})" for way in ways))
    producer.insert("by_python", rows)
    expected = texts("by_python", names)
    read = client.sql("SELECT c3, c5, c7 FROM by_python ORDER BY id").rows
    assert read == [[it["c3"], it["c5"], it["c7"]] for it in rows]

    producer.insert_frame("by_frame", pyarrow.Table.from_pylist(rows))
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), "t.parquet")
    with open("t.csv", "w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows([names, *expected])
    with LiveQuery(client, "SELECT * FROM by_python") as query:
        followed = query.rows(timeout_s=60)
    producer.insert("by_live", followed)
    Path("t.ndjson").write_text("\n".join(map(json.dumps, followed)))
    for way in ways[2:5]:
        assert not load(f"by_{way}", f"t.{way}"), way
    copy_in_typescript("by_python", "by_typescript")
    for way in ways:
        assert texts(f"by_{way}", names) == expected, way


def numbers_in_documents_keep_their_kind_and_their_digits():
    client.sql("""CREATE TABLE bills (body jsonb, note text);
                  CREATE MATERIALIZED VIEW shown AS SELECT body FROM bills ORDER BY note""")
    body = {"a": numpy.True_, "b": numpy.int64(3), "c": AMOUNT, "d": numpy.float32(0.1), "e": pandas.NA}
    written = f'{{"a": true, "b": 3, "c": {AMOUNT}, "d": 0.1, "e": null}}'
    producer.insert("bills", [{"body": body, "note": pandas.NaT}, {"body": Decimal("9.5"), "note": "b"}])
    assert texts("bills", ["note", "body"]) == [["b", "9.5"], [None, written]]
    with LiveQuery(client, "SELECT body FROM bills WHERE note IS NULL") as query:
        assert query.rows(timeout_s=60)[0]["body"]["c"] == AMOUNT
    with subprocess.Popen(command("watch", "shown"), stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert [watch.stdout.readline().strip() for _ in range(4)] == ["body", "9.5", written, ""]
            client.sql("UPDATE bills SET note = 'a' WHERE note IS NULL")
            assert [watch.stdout.readline().strip() for _ in range(4)] == ["body", written, "9.5", ""]
        finally:
            watch.kill()


def an_index_fills_the_column_that_it_names():
    client.sql("CREATE TABLE totals (hub int, kg int)")
    frame = pandas.DataFrame({"kg": [10, 20]}, index=pandas.RangeIndex(5, 1, -2, name="hub"))
    producer.insert_frame("totals", frame)
    producer.insert_frame("totals", frame.rename_axis("line")[:1])
    frame.to_parquet("totals.parquet")
    assert not load("totals", "totals.parquet")
    assert client.sql("SELECT * FROM totals ORDER BY 1").rows == [[3, 20], [3, 20], [5, 10], [5, 10], [None, 10]]


def parquet_that_would_be_misread_is_refused():
    client.sql("CREATE TABLE days (day date, note text)")
    rows = pyarrow.table({"day": [date(1500, 1, 1)], "note": ["sound"]})
    pyarrow.parquet.write_table(rows.replace_schema_metadata({"org.apache.spark.legacyDateTime": ""}), "days.parquet")
    assert "Julian" in load("days", "days.parquet")
    pyarrow.parquet.write_table(rows, "days.parquet", write_page_checksum=True)
    Path("days.parquet").write_bytes(Path("days.parquet").read_bytes().replace(b"sound", b"round"))
    assert "checksum" in load("days", "days.parquet")


def a_frame_that_decodes_to_too_much_is_divided_and_applied_once():
    client.sql("CREATE TABLE notes (note text)")
    frame = pyarrow.table({"note": pyarrow.DictionaryArray.from_arrays([0] * 1_000, ["x" * 10_000])})
    for is_repeat in (False, True):
        assert [it.duplicate for it in Producer(client, "nightly").insert_frame("notes", frame)] == [is_repeat] * 2
    assert client.sql("SELECT count(*) FROM notes").rows == [[1_000]]


every_type_goes_every_way()
numbers_in_documents_keep_their_kind_and_their_digits()
an_index_fills_the_column_that_it_names()
parquet_that_would_be_misread_is_refused()
a_frame_that_decodes_to_too_much_is_divided_and_applied_once()
