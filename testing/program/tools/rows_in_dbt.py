"""dbt-deltaflow: no run takes rows out of a table that it did not fill, or leaves them out of a view."""

import os
import subprocess
import sys
from datetime import date, timedelta
from pathlib import Path

import psycopg2

os.environ.update(PYTHONPATH=str(Path(__file__).parents[3] / "clients/dbt"), DO_NOT_TRACK="1")
connection = psycopg2.connect()
connection.autocommit = True
cursor = connection.cursor()


def rows(query):
    cursor.execute(query)
    return cursor.fetchall()


def dbt(*arguments):
    return subprocess.run([Path(sys.executable).with_name("dbt"), *arguments], capture_output=True, text=True)


target = f"type: deltaflow, host: 127.0.0.1, port: {os.environ['PGPORT']}, password: {os.environ['PGPASSWORD']}"
batches = f"incremental_strategy='microbatch', event_time='at', batch_size='day', begin='{date.today() - timedelta(3)}'"
topic = "from kafka (brokers = '127.0.0.1:1', topic = 'scans')"
for path, text in {
    "models/renamed.sql": "{{ config(materialized='source') }} into arrivals " + topic,
    "models/trucks.sql": "{{ config(materialized='source') }} into scans " + topic,
    "dbt_project.yml": "name: yard\nprofile: yard",
    "profiles.yml": "yard: { target: prod, outputs: { prod: { schema: public, " + target + " } } }",
    "seeds/yards.csv": "id\n9",
    "seeds/fresh.csv": "id\n5",
    "models/sources.yml": "sources: [{ name: public, tables: [{ name: scans, config: { event_time: at } }] }]",
    "models/batched.sql": "{{ config(materialized='incremental', " + batches + ") }}\n"
    "select at from {{ source('public', 'scans') }}",
    "macros/start.sql": "{% macro start() %} '{{ model.batch.event_time_start if model.batch }}' {% endmacro %}",
    "models/bounded.sql": "{{ config(materialized='incremental', " + batches + ") }}\n"
    "select at from {{ source('public', 'scans') }} where at >= {{ start() }}",
}.items():
    Path(path).parent.mkdir(exist_ok=True)
    Path(path).write_text(text)
cursor.execute("CREATE TABLE yards (id int); INSERT INTO yards VALUES (1)")
cursor.execute("CREATE TABLE scans AS SELECT now() - n * interval '1 day' AS at FROM generate_series(0, 2) AS n")
cursor.execute("CREATE TABLE arrivals (id int); CREATE SOURCE trucks INTO arrivals " + topic)

first = dbt("build", "--full-refresh")
assert "whose rows may exist nowhere else" in first.stdout, first.stdout
assert "would count twice" in first.stdout and "in its tables" in first.stdout, first.stdout
assert "names the bounds" in first.stdout and rows("SELECT to_regclass('bounded')") == [(None,)], first.stdout
assert rows("TABLE yards") == [(1,)]
assert rows("SELECT count(*) FROM batched") == [(3,)], first.stdout

cursor.execute("ALTER TABLE yards ADD CONSTRAINT dbt_seed CHECK (true)")
second = dbt("seed")
assert second.returncode == 0, second.stdout
assert rows("SELECT * FROM yards, fresh") == [(9, 5)]

# A model that is run in another time zone is replaced, and a column that is added keeps its collation.
table = "{{ config(materialized='input_table') }} at timestamptz"
Path("models/doors.sql").write_text(table)
Path("models/days.sql").write_text("select at::date::text as day from {{ ref('doors') }}")
assert dbt("run", "--select", "doors+").returncode == 0
cursor.execute("INSERT INTO doors VALUES ('2027-01-01 20:00Z')")
Path("models/doors.sql").write_text(table + ', code text collate "C", town text')
os.environ["PGTZ"] = "Asia/Tokyo"
third = dbt("run", "--select", "doors+")
cursor.execute("UPDATE doors SET code = 'é', town = 'é'")
found = rows("SELECT day, upper(code), upper(town) FROM doors, days")
assert found == [("2027-01-02", "é", "É")], (found, third.stdout)
