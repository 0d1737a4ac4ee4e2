"""Flink's side of the comparison: its settings, and the queries as a script of its SQL."""

import re
import subprocess
import tempfile
from pathlib import Path

from queries import COLUMNS, HELPERS, KEYS

SETTINGS = {
    "state.backend.type": "hashmap",
    "pipeline.object-reuse": "true",
    "table.exec.mini-batch.enabled": "true",
    "table.exec.mini-batch.allow-latency": "200ms",
    "table.exec.mini-batch.size": 50_000,
    "table.exec.deduplicate.mini-batch.compact-changes-enabled": "true",
    "table.optimizer.agg-phase-strategy": "TWO_PHASE",
    "table.optimizer.reuse-optimize-block-with-digest-enabled": "true",
    "taskmanager.numberOfTaskSlots": 8,
    "taskmanager.memory.managed.size": "4g",
    "taskmanager.memory.network.min": "1g",
    "taskmanager.memory.network.max": "1g",
    "restart-strategy.type": "none",
    "heartbeat.timeout": "10min",
    "pekko.ask.timeout": "10min",
    "pekko.framesize": "500000000b",
    "rest.bind-address": "127.0.0.1",
    "jobmanager.bind-host": "127.0.0.1",
}
# At a parallelism of 8, six hundred queries make 15,000 threads, and run many times slower.
FOR_FEW, FOR_MANY = {"parallelism.default": 8}, {"parallelism.default": 2, "execution.buffer-timeout.interval": "250ms"}


def run(jars: Path, heap: str, data: Path, views: dict[str, str], columns: dict[str, str]) -> str:
    """Returns what Script.java printed. `columns` describes the rows of each view."""
    settings = SETTINGS | (FOR_MANY if len(views) > 100 else FOR_FEW)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        compile_into(folder, jars)
        (folder / "flink.properties").write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        (folder / "flink.sql").write_text(";\n".join(script(data, views, columns)).replace("TEXT", "STRING"))
        command = ["java", f"-Xms{heap}", f"-Xmx{heap}", "-XX:+UseParallelGC", "-XX:+UseTransparentHugePages"]
        command += ["-XX:ReservedCodeCacheSize=1g", "-XX:MaxDirectMemorySize=4g", "-cp", f"{jars}/*:{folder}"]
        command += [f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in ("util", "lang")]
        return subprocess.check_output([*command, "Script", folder / "flink.properties", folder / "flink.sql"], text=True)


def compile_into(folder: Path, jars: Path):
    subprocess.check_call(["javac", "-proc:none", "-cp", f"{jars}/*", "-d", folder, *Path(__file__).parent.glob("*.java")])
    services = folder / "META-INF" / "services"
    services.mkdir(parents=True)
    (services / "org.apache.flink.table.factories.Factory").write_text("SumOfChanges")


def script(data: Path, views: dict[str, str], columns: dict[str, str]):
    for table, own_columns in COLUMNS.items():
        if table == "scans":  # ordering by a time attribute gets the faster of two plans for `latest`; it keeps late rows
            own_columns += ", moment AS TO_TIMESTAMP_LTZ(scanned_at, 3), WATERMARK FOR moment AS moment - INTERVAL '6' HOUR"
        source = f"'connector' = 'filesystem', 'format' = 'csv', 'path' = '{(data / table).as_uri()}'"
        yield f"CREATE TABLE {table}{'_sent' * (table in KEYS)} ({own_columns}) WITH ({source})"
    yield last_of_each("latest", "parcel_id, hub_id, kind, scanned_at", "scans", "parcel_id", "moment")
    for table, key in KEYS.items():
        yield last_of_each(table, re.sub(r" [A-Z]+", "", COLUMNS[table]), f"{table}_sent", key, "step")
    yield from (f"CREATE VIEW {name} AS {select}" for name, select in HELPERS.items())
    for name, select in views.items():
        yield f"CREATE TABLE {name} ({columns[name]}) WITH ('connector' = 'sum-of-changes')"
        yield f"INSERT INTO {name} {select}"


def last_of_each(name: str, columns: str, table: str, key: str, order: str) -> str:
    numbered = f"SELECT *, ROW_NUMBER() OVER (PARTITION BY {key} ORDER BY {order} DESC) AS place FROM {table}"
    return f"CREATE VIEW {name} AS SELECT {columns} FROM ({numbered}) WHERE place = 1"
