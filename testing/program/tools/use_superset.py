"""Superset: a real server connects to the database, runs a query in SQL Lab, and charts a dataset."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import requests
from common import URL

Path("config.py").write_text("SECRET_KEY = 'only for this test'\nWTF_CSRF_ENABLED = False\nTALISMAN_ENABLED = False\n")
os.environ.update(SUPERSET_HOME=os.getcwd(), SUPERSET_CONFIG_PATH=os.path.abspath("config.py"))
superset = Path(sys.executable).with_name("superset")
log = open("superset.log", "w")
admin = "--username admin --password admin --firstname A --lastname B --email admin@example.com"
for command in ["db upgrade", f"fab create-admin {admin}", "init"]:
    subprocess.run([superset, *command.split()], stdout=log, stderr=log, check=True)
with socket.create_server(("127.0.0.1", 0)) as free:
    port = free.getsockname()[1]
server = subprocess.Popen([superset, "run", "--port", str(port)], stdout=log, stderr=log)
session = requests.Session()
session.trust_env = False


def call(path, body=None, **query):
    response = session.request("POST" if body else "GET", f"http://127.0.0.1:{port}/api/v1/{path}", json=body, params=query)
    assert response.ok, f"{path}: {response.text}"
    return response.json()


def log_in():
    while server.poll() is None:
        try:
            return call("security/login", {"username": "admin", "password": "admin", "provider": "db"})["access_token"]
        except requests.ConnectionError:
            time.sleep(0.2)
    sys.exit(Path("superset.log").read_text())


try:
    session.headers["Authorization"] = f"Bearer {log_in()}"
    database = call("database/", {"database_name": "shop", "sqlalchemy_uri": URL})["id"]
    print(sorted(call(f"database/{database}/schemas/")["result"]))
    print([(table["value"], table["type"]) for table in call(f"database/{database}/tables/", q="(schema_name:public)")["result"]])
    print([(column["name"], column["type"]) for column in call(f"database/{database}/table_metadata/", name="hubs", schema="public")["columns"]])
    print(call("sqllab/execute/", {"database_id": database, "schema": "public", "sql": "SELECT * FROM stock ORDER BY 1"})["data"])
    for table, columns in [("stock", ["hub_id"]), ("parcels", [{"sqlExpression": "booked_at", "label": "hour", "columnType": "BASE_AXIS", "timeGrain": "PT1H"}])]:
        dataset = call("dataset/", {"database": database, "schema": "public", "table_name": table})["id"]
        chart = {"datasource": {"id": dataset, "type": "table"}, "queries": [{"columns": columns, "metrics": ["count"]}]}
        print(sorted(map(str, call("chart/data", chart)["result"][0]["data"])))
finally:
    server.kill()
