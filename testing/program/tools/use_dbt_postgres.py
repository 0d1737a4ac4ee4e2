"""dbt-postgres: builds a seed, a view, a table and a materialized view twice, and then their documentation."""

import json
import os
import subprocess
import sys
from pathlib import Path

import psycopg2

profile = {"type": "postgres", "schema": "analytics", "threads": 4, "port": int(os.environ["PGPORT"])}
profile |= {name: os.environ[f"PG{name.upper()}"] for name in ["host", "user", "password", "database"]}
files = {
    "profiles.yml": json.dumps({"shop": {"target": "test", "outputs": {"test": profile}}}),
    "dbt_project.yml": "{name: shop, profile: shop, models: {+persist_docs: {relation: true}}}",
    "seeds/regions.csv": "hub_id,region\n1,north\n2,north\n",
    "models/placed.sql": "select parcel_id, region from public.parcels join {{ ref('regions') }} using (hub_id)",
    "models/frozen.sql": "{{ config(materialized='table') }} select * from {{ ref('placed') }}",
    "models/totals.sql": "{{ config(materialized='materialized_view', indexes=[{'columns': ['region']}]) }}"
    "select region, count(*) as parcels from {{ ref('placed') }} group by 1",
    "models/models.yml": "models: [{name: frozen, description: A copy, columns: [{name: parcel_id, data_tests: [unique]}]}]",
}
for name, text in files.items():
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(text)
for command in ["build", "build", "run --select totals", "docs generate"]:
    done = subprocess.run([Path(sys.executable).with_name("dbt"), *command.split()], capture_output=True, text=True, env=os.environ | {"DO_NOT_TRACK": "1"})
    assert done.returncode == 0, done.stdout
print(json.dumps(json.loads(Path("target/catalog.json").read_text())["nodes"], indent=1, sort_keys=True))
with psycopg2.connect() as connection, connection.cursor() as cursor:
    cursor.execute("SELECT *, (SELECT count(*) FROM pg_indexes WHERE tablename = 'totals') FROM analytics.totals, analytics.frozen ORDER BY 3")
    print(cursor.fetchall())
    cursor.execute("DROP SCHEMA analytics CASCADE")
