"""What the reproductions for the connectors share: PostgreSQL sessions, a Kafka broker, Debezium and a slow link."""

import atexit
import json
import os
import queue
import socket
import subprocess
import time

from rig import SCRATCH, Postgres, Serve, background, must, sql, until, verdict

CONTROL = bool(os.environ.get("CONTROL"))
TOOLS = os.path.join(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "deltaflow/tools")
JAVA = ["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]
BROKERS = "127.0.0.1:9092"


def session(postgres):
    import psycopg

    return psycopg.connect(postgres.dsn, autocommit=True, prepare_threshold=None)


def login(postgres):
    return f"host = '127.0.0.1:{postgres.port}', database = 'postgres', username = 'postgres'"


def records(addr, text):
    answer = must(addr, text)
    return [dict(zip((column["name"] for column in answer["columns"]), row, strict=False)) for row in answer["rows"]]


def connector(addr, name):
    return next(it for kind in ("SOURCES", "SINKS") for it in records(addr, "SHOW " + kind) if it["name"] == name)


def rows_or_none(addr, text):
    status, answer = sql(addr, text)
    return answer["rows"] if status == 200 else None


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def spawn(name, *command):
    log = open(f"{SCRATCH}/{name}.log", "a")
    process = subprocess.Popen(command, cwd=SCRATCH, stdout=log, stderr=log)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def slow_link(port, target, delay):
    """Forwards `port` to the port `target`, and delays what flows in each direction by `delay` seconds."""

    def pipe(source, sink):
        waiting = queue.Queue()

        def deliver():
            while True:
                due, data = waiting.get()
                time.sleep(max(0, due - time.time()))
                try:
                    sink.sendall(data) if data else sink.shutdown(socket.SHUT_WR)
                except OSError:
                    return
                if not data:
                    return

        background(deliver)
        while True:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            waiting.put((time.time() + delay, data))
            if not data:
                return

    def accept(listener):
        while True:
            near = listener.accept()[0]
            far = socket.create_connection(("127.0.0.1", target))
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(pipe, near, far)
            background(pipe, far, near)

    background(accept, socket.create_server(("127.0.0.1", port)))


class Kafka:
    """One real broker at `BROKERS`."""

    def __init__(self, *settings):
        from confluent_kafka.admin import AdminClient

        open(SCRATCH + "/broker", "w").write(
            "\n".join(
                [
                    f"listeners=PLAINTEXT://{BROKERS},CONTROLLER://127.0.0.1:9093",
                    "controller.quorum.voters=0@127.0.0.1:9093",
                    "process.roles=broker,controller",
                    "node.id=0",
                    "controller.listener.names=CONTROLLER",
                    "log.dirs=kafka",
                    "offsets.topic.num.partitions=1",
                    "offsets.topic.replication.factor=1",
                    "transaction.state.log.num.partitions=1",
                    "transaction.state.log.replication.factor=1",
                    "transaction.state.log.min.isr=1",
                    *settings,
                ]
            )
        )
        subprocess.run(
            [
                *JAVA,
                TOOLS + "/kafka/*",
                "kafka.tools.StorageTool",
                "format",
                "-t",
                "dGhlLWZhdWx0LXN1aXRlAA",
                "-c",
                "broker",
            ],
            cwd=SCRATCH,
            check=True,
            capture_output=True,
        )
        self.start()
        self.admin = AdminClient({"bootstrap.servers": BROKERS, "log_level": 0})

    def start(self):
        self.process = spawn("kafka", *JAVA, TOOLS + "/kafka/*", "kafka.Kafka", "broker")
        assert until(lambda: listens(9092), 120)

    def create(self, topic, partitions=1, **settings):
        from confluent_kafka.admin import NewTopic

        config = {name.replace("_", "."): str(value) for name, value in settings.items()}
        self.admin.create_topics([NewTopic(topic, partitions, 1, config=config)])[topic].result(60)

    def grow(self, topic, partitions):
        from confluent_kafka.admin import NewPartitions

        self.admin.create_partitions([NewPartitions(topic, partitions)])[topic].result(60)

    def producer(self, **settings):
        from confluent_kafka import Producer

        return Producer(
            {
                "bootstrap.servers": BROKERS,
                "log_level": 0,
                **{name.replace("_", "."): value for name, value in settings.items()},
            }
        )

    def read(self, topic):
        """The committed records that the topic has now."""
        from confluent_kafka import Consumer, TopicPartition

        consumer = Consumer(
            {"bootstrap.servers": BROKERS, "group.id": "reader", "enable.partition.eof": True, "log_level": 0}
        )
        unread = set(consumer.list_topics(topic, 30).topics[topic].partitions)
        consumer.assign([TopicPartition(topic, partition, -2) for partition in unread])
        found = []
        while unread:
            record = consumer.poll(30)
            if record.error():
                unread.discard(record.partition())
            else:
                found.append(record)
        consumer.close()
        return found


class Debezium:
    """Debezium with the configuration that the project ships, and only the settings that the guide says to add."""

    def __init__(self, postgres, extra="", worker=""):
        converters = "".join(
            f"{part}.converter=org.apache.kafka.connect.json.JsonConverter\n" for part in ("key", "value")
        )
        open(SCRATCH + "/worker.properties", "w").write(
            f"{converters}bootstrap.servers={BROKERS}\nlisteners=http://127.0.0.1:8083\noffset.storage.file.filename=offsets\n"
            f"plugin.discovery=service_load\n{worker}"
        )
        shipped = open(os.environ["DELTAFLOW_SOURCE"] + "/packaging/debezium/postgres.properties").read()
        open(SCRATCH + "/erp.properties", "w").write(
            f"{shipped}\nname=erp\ntopic.prefix=erp\ndatabase.hostname=127.0.0.1\ndatabase.port={postgres.port}\n"
            f"database.user=postgres\ndatabase.dbname=postgres\n{extra}"
        )
        self.start()

    def start(self):
        self.process = spawn(
            "debezium",
            *JAVA,
            TOOLS + "/debezium/*",
            "org.apache.kafka.connect.cli.ConnectStandalone",
            "worker.properties",
            "erp.properties",
        )

    def kill(self):
        self.process.kill()
        self.process.wait()

    def log(self):
        return open(SCRATCH + "/debezium.log", errors="replace").read()


def send_event(kafka: Kafka, partition: int, kind: str, lsn: int, ms: int, **row: int) -> None:
    """Sends an event to the topic `t`, as Debezium would. A `kind` of several letters is the mark of a snapshot's read."""
    mark = kind if len(kind) > 1 else None
    source = {"connector": "postgresql", "snapshot": mark, "lsn": lsn, "ts_ms": ms}
    producer = kafka.producer()
    producer.produce("t", json.dumps({"op": "r" if mark else kind, "after": row, "source": source}), partition=partition)
    assert producer.flush(120) == 0


def follow_events(addr: str) -> None:
    """Creates the table `t`, and the source `s` that fills it from those events."""
    options = f"brokers = '{BROKERS}', topic = 't', format = 'debezium', exact = false"
    must(addr, f"CREATE TABLE t (id int PRIMARY KEY, v int); CREATE SOURCE s INTO t FROM KAFKA ({options})")


def check_migrations(cases: dict[str, tuple[str, str, str]], value: str) -> None:
    """Gives the verdict on some tables behind Debezium, each with its definitions upstream and here, and a migration.

    After that each gains a row with the `id` 9, whose `v` is this `value`.
    """
    postgres, kafka, addr = Postgres(), Kafka(), Serve().addr
    db = session(postgres)
    for table, (upstream, here, _) in cases.items():
        db.execute(f"CREATE TABLE {table} {upstream}")
        kafka.create("erp.public." + table)
        options = f"brokers = '{BROKERS}', topic = 'erp.public.{table}', format = 'debezium'"
        must(addr, f"CREATE TABLE {table} {here}; CREATE SOURCE {table}_in INTO {table} FROM KAFKA ({options})")
    debezium = Debezium(postgres)

    def has_stopped(table: str) -> bool:
        return "may become wrong" in str(connector(addr, table + "_in")["error"])

    def all_reach(row: int) -> bool:
        return all(rows_or_none(addr, f"SELECT 1 FROM {it} WHERE id = {row}") or has_stopped(it) for it in cases)

    assert until(lambda: all_reach(1) and "Processing messages" in debezium.log(), 180)
    for table, (*_, migration) in cases.items():
        db.execute(migration)
        db.execute(f"INSERT INTO {table} (id, v) VALUES (9, {value})")
    assert until(lambda: all_reach(9), 180)
    queries = {table: f"SELECT id, v::text FROM {table} ORDER BY 1, 2" for table in cases if not has_stopped(table)}
    wrong = [it for it, query in queries.items() if must(addr, query)["rows"] != list(map(list, db.execute(query)))]
    verdict(bool(wrong), f"tables that differ while their source runs: {wrong}")
