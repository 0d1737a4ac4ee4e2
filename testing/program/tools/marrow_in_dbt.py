"""dbt-deltaflow: builds the example project, and changes it while a reader and a subscriber watch.

The environment names a cluster, and in `ERP_HOST` a PostgreSQL with the database `erp` and the superuser `oracle`.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import psycopg2

ROOT = Path(__file__).parents[3]
shutil.copytree(ROOT / "examples/dbt", "marrow")
os.chdir("marrow")
os.environ.update(DELTAFLOW_HOST=os.environ["PGHOST"], DELTAFLOW_PORT=os.environ["PGPORT"], DELTAFLOW_TOKEN=os.environ["PGPASSWORD"])
os.environ.update(PYTHONPATH=str(ROOT / "clients/dbt"), DO_NOT_TRACK="1")


def connect(**options):
    connection = psycopg2.connect(**options)
    connection.autocommit = True

    def run(sql):
        with connection.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall() if cursor.description else None

    return run


def dbt(*arguments, fails_with=None):
    """Runs dbt, and returns the message of each model by its name."""
    done = subprocess.run([Path(sys.executable).with_name("dbt"), *arguments], capture_output=True, text=True)
    assert done.returncode == 0 if fails_with is None else fails_with in done.stdout, done.stdout + done.stderr
    results = json.loads(Path("target/run_results.json").read_text())["results"]
    return {result["unique_id"].split(".")[2]: result["message"] for result in results if result["unique_id"].startswith("model.")}


def edit(path, old, new):
    text = Path(path).read_text()
    assert old in text
    Path(path).write_text(text.replace(old, new))


def comes_to(run, query, expected):
    deadline = time.monotonic() + 60
    while (found := run(query)) != expected:
        assert time.monotonic() < deadline, f"{query} gives {found}"
        time.sleep(0.1)


host, port = os.environ["ERP_HOST"].split(":")
erp = connect(host=host, port=port, user="oracle", dbname="erp")
flow = connect()
erp(Path("erp.sql").read_text())

# The first run creates everything, and rows flow from both inputs to the sink.
dbt("build")
flow("INSERT INTO marrow.scans VALUES (100, 1, 1, 'arrived', now()), (101, 1, 1, 'arrived', now()), (102, 1, 2, 'delivered', now())")
comes_to(erp, "SELECT * FROM live.parcels_per_hub", [("Leeds", 2)])
erp("UPDATE manifests SET promised_at = now() - interval '1 day'")
comes_to(erp, "SELECT route_id, late_parcels FROM live.delayed_routes", [(1, 2)])

# From here on a reader polls, and a subscriber listens. Neither may fail or see an empty view.
answers = []
is_done = threading.Event()


def read():
    run = connect()
    while not is_done.is_set():
        try:
            answer = run("SELECT * FROM marrow.parcels_per_hub ORDER BY 1")
        except psycopg2.Error as error:
            answer = error
        answers.extend([answer] if answers[-1:] != [answer] else [])


reader = threading.Thread(target=read, daemon=True)
reader.start()
subscriber = subprocess.Popen(["psql", "-Xc", "COPY (SUBSCRIBE marrow.parcels_per_hub) TO STDOUT"], stdout=open("changes.txt", "w"))
try:
    # A second run changes nothing.
    identities = flow("SELECT oid, relname FROM pg_class ORDER BY 1")
    assert set(dbt("build").values()) == {"UNCHANGED", "EXISTS"}
    assert flow("SELECT oid, relname FROM pg_class ORDER BY 1") == identities

    # A changed view is replaced under the views that read it. So are two at once, and a seed, and everything.
    flow("CREATE ROLE dispatch")
    edit("models/marts/parcel_status.sql", "name as hub", "upper(name) as hub")
    edit("models/marts/parcel_status.sql", "config(", "config(grants={'select': ['dispatch']}, ")
    edit("models/marts/delayed_routes.sql", "limit 50", "limit 40")
    edit("models/inputs/scans.sql", "timestamptz not null", "timestamptz not null, door smallint")
    messages = dbt("run")
    assert {name for name, message in messages.items() if message not in ("UNCHANGED", "EXISTS")} == {"parcel_status", "delayed_routes", "scans"}, messages
    comes_to(erp, "SELECT * FROM live.parcels_per_hub", [("LEEDS", 2)])
    edit("seeds/hubs.csv", "Leeds", "York")
    dbt("seed")
    dbt("run", "--full-refresh")
    comes_to(erp, "SELECT * FROM live.parcels_per_hub", [("YORK", 2)])

    # What cannot be done in place is refused, and changes nothing.
    edit("models/marts/parcel_status.sql", "as hub,", "as depot,")
    edit("models/inputs/scans.sql", "6 hours", "5 hours")
    dbt("run", "--select", "parcel_status", fails_with="cannot be replaced in place")
    dbt("run", "--select", "scans", "--full-refresh", fails_with="differs from its model")
    edit("models/outputs/boards.sql", "schema = 'live'", "schema = 'other'")
    dbt("run", "--select", "boards", fails_with="in its options")
    edit("models/outputs/boards.sql", "schema = 'other'", "schema = 'live'")
    assert subscriber.poll() is None
finally:
    is_done.set()
    subscriber.terminate()
reader.join()
assert answers == [[("Leeds", 2)], [("LEEDS", 2)], [("YORK", 2)]], answers
assert flow("SHOW GRANTS") == [("dispatch", "marrow.parcel_status", "SELECT")]
assert [index[1:] for index in flow("SHOW INDEXES") if "marrow" in index[1]] == [("marrow.parcel_status", "hash", "parcel_id")]

# A test fails on bad rows, and the documentation has the columns and their descriptions.
flow("INSERT INTO marrow.scans VALUES (100, 1, 1, 'eaten', now())")
dbt("test", "--select", "scans", "--store-failures", fails_with="Got 1 result")
dbt("docs", "generate")
catalog = json.loads(Path("target/catalog.json").read_text())
column = catalog["nodes"]["model.marrow.parcel_status"]["columns"]["parcel_id"]
assert (column["type"], column["comment"]) == ("bigint", "The number on the parcel's label."), column
assert "source.marrow.erp.routes" in catalog["sources"]

# A snapshot keeps a seed's history, and leaves no staging table behind.
Path("snapshots").mkdir()
Path("snapshots/hubs.yml").write_text('''snapshots: [{name: history, relation: "ref('hubs')", config: {unique_key: hub_id, strategy: check, check_cols: all}}]''')
dbt("snapshot")
flow("UPDATE marrow.hubs SET region = 'west' WHERE hub_id = 3")
dbt("snapshot")
assert flow("SELECT count(*), count(dbt_valid_to) FROM marrow.history") == [(4, 1)]
assert flow("SELECT tablename FROM pg_tables WHERE schemaname = 'marrow' ORDER BY 1") == [("history",), ("hubs",), ("scans",)]

# A full refresh drops what is in its way, and builds it again.
flow("DROP SINK marrow_boards")
edit("models/marts/parcels_per_hub.sql", "select hub,", "select depot as hub,")
edit("models/marts/parcels_per_hub.sql", "by hub", "by depot")
dbt("run", "--select", "parcel_status+", "--exclude", "boards", "--full-refresh")
assert flow("TABLE marrow.parcels_per_hub") == [("YORK", 2)]

# An input table with no options gains a column. Only the views that the column changes are replaced, and a whole row gains it by itself.
Path("models/doors.sql").write_text("{{ config(materialized='input_table') }} door int")
for name, query in {
    "distinct_doors": "select count(*) from (select distinct * from {{ ref('doors') }}) d",
    "doors_as_json": "select to_jsonb(d) as door from {{ ref('doors') }} d",
    "doors_per_hub": "select name, count(*) from (select * from {{ ref('doors') }}) d join {{ ref('hubs') }} on door = hub_id group by 1",
}.items():
    Path(f"models/{name}.sql").write_text("{{ config(materialized='materialized_view') }} " + query)
dbt("run", "--select", "doors+")
edit("models/doors.sql", "door int", "door int, side int")
unchanged = {name for name, message in dbt("run", "--select", "doors+").items() if message == "UNCHANGED"}
assert unchanged == {"doors_as_json", "doors_per_hub"}, unchanged
assert set(dbt("run", "--select", "doors+").values()) == {"UNCHANGED"}
flow("INSERT INTO marrow.doors VALUES (1, 7), (1, 8)")
assert flow("TABLE marrow.distinct_doors") == [(2,)]
assert flow("SELECT door ->> 'side' FROM marrow.doors_as_json ORDER BY 1") == [("7",), ("8",)]

# A full refresh keeps a seed whose columns are the same, and drops nothing that would take a sink with it.
flow("CREATE SINK outside FROM marrow.doors_per_hub INTO KAFKA (brokers = '127.0.0.1:1', topic = 'doors')")
flow("GRANT SELECT ON marrow.doors_per_hub TO dispatch")
edit("seeds/hubs.csv", "York", "Hull")
dbt("seed", "--full-refresh")
assert flow("TABLE marrow.doors_per_hub") == [("Hull", 2)]
assert ("dispatch", "marrow.doors_per_hub", "SELECT") in flow("SHOW GRANTS")
edit("seeds/hubs.csv", "region", "area")
dbt("seed", "--full-refresh", fails_with="would drop the sink")
edit("models/doors_per_hub.sql", "'materialized_view'", "'view'")
dbt("run", "--select", "doors_per_hub", "--full-refresh", fails_with="would drop the sink")
flow("DROP SINK outside")
dbt("seed", "--full-refresh")
assert flow("SELECT count(area) FROM marrow.hubs") == [(3,)]

# An archive is left alone while its model is the same, and another retention is not passed over.
limits = "{'append_only': true, 'event_time': 'at', 'lateness': '1 minute'}"
Path("models/sales.sql").write_text("{{ config(materialized='input_table', options=" + limits + ") }} at timestamptz not null")
hourly = "select window_start, count(*) from tumble({{ ref('sales') }}, at, '1 hour') group by window_start, window_end"
Path("models/hourly.sql").write_text("{{ config(materialized='materialized_view') }} " + hourly)
Path("models/totals.sql").write_text("{{ config(materialized='sink') }} from {{ ref('hourly') }} into archive (retention = '7 days')")
dbt("run", "--select", "sales+")
assert dbt("run", "--select", "totals") == {"totals": "EXISTS"}
edit("models/totals.sql", "7 days", "70 days")
dbt("run", "--select", "totals", fails_with="differs from its model in its retention")
flow("ALTER TABLE marrow.marrow_totals_archive SET (retention = '70 days')")
assert dbt("run", "--select", "totals") == {"totals": "EXISTS"}
