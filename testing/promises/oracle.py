"""What the tables held at each time, worked out from the history alone, and what DuckDB makes of a query over them.

Each version of a row is stored with the stamps `born` and `died`, so a table at time T is a filter. A definition whose answer was
lost has a range of possible stamps, and nothing is claimed about a time at which that range makes a difference.
"""
import collections, datetime, multiprocessing, re, time
import duckdb, numpy as np, pyarrow as pa
from schema import *

NEVER = 2 ** 62
ROW_CHANGES = ("truncate", "purge", "delete", "update")  # The first two act after the batches of their own stamp, and the others before them.
Definition = collections.namedtuple("Definition", "op target value earliest latest t0 t1")


def digest(rows): return sum(map(hash, rows))


class Limit:
    """The event time, in milliseconds, before which a table's `lateness` or `retention` applies. It never goes back."""

    def __init__(self, option, table, definitions):
        self.first = TABLES[table][option]
        self.changes = [d for d in definitions if d.op == option and d.target == table]
        self.grace = 10_000 if option == "lateness" else 0  # How long the old limit holds after a longer one was set.

    def at(self, t, stamps):
        value, cutoff = self.first, -NEVER
        for change, stamp in zip(self.changes, stamps):
            if stamp > t or (stamp == t and self.grace): break
            if change.value > value: cutoff = max(cutoff, min(t, stamp + self.grace) - value)
            value = change.value
        return max(cutoff, t - value)

    def bounds(self, t):
        """The earliest and the latest that it can be at time t."""
        values = [self.first] + [change.value for change in self.changes]
        loose = [change.earliest if change.value > before else change.latest for change, before in zip(self.changes, values)]
        strict = [change.latest if change.value > before else change.earliest for change, before in zip(self.changes, values)]
        return self.at(t, loose), self.at(t, strict)


class Model:
    def __init__(self, batches, definitions, path):
        """`batches` has each applied batch's table, op, stamp, order and accepted rows."""
        self.definitions, self.path = definitions, path
        self.retention = {name: Limit("retention", name, definitions) for name, table in TABLES.items() if "retention" in table}
        db = duckdb.connect(path, config={"threads": 4})
        for name, table in TABLES.items():
            mine = sorted((batch for batch in batches if batch["table"] == name), key=lambda batch: (batch["stamp"], batch["order"]))
            removals = [d for d in definitions if d.op in ROW_CHANGES and d.target == name]
            (self.load_multiset if table.get("multiset") else self.load)(db, name, mine, removals)
        self.rows = sum(db.execute(f"SELECT count(*) FROM all_{name}").fetchall()[0][0] for name in TABLES)
        self.scans = db.execute("SELECT born, died, epoch_us(ts) AS micros, id FROM all_scans").fetchnumpy()
        db.close()

    def load(self, db, name, batches, removals):
        table = TABLES[name]
        types = {"bigint": pa.int64(), "int": pa.int64(), "text": pa.string(), "timestamptz": pa.timestamp("us")}
        columns = {column.split()[0]: types[column.split()[1]] for column in table["columns"].split(", ")} | {column: pa.int64() for column in EXTRA_COLUMNS}
        parts, position = [pa.schema([*columns.items(), ("born", pa.int64()), ("position", pa.int64()), ("deleted", pa.bool_())]).empty_table()], 0
        for batch in batches:
            rows, n = batch["rows"], len(batch["rows"])
            part = {column: rows[column].cast(kind) if column in rows.column_names else pa.nulls(n, kind) for column, kind in columns.items()}
            parts.append(pa.table({**part, "born": np.full(n, batch["stamp"]), "position": np.arange(position, position + n), "deleted": np.full(n, batch["op"] == "delete")}))
            position += n
        db.register("sent", pa.concat_tables(parts).combine_chunks())
        died = f"coalesce(lead(born) OVER (PARTITION BY {table['key']} ORDER BY position), {NEVER})" if "key" in table else str(NEVER)
        db.execute(f"CREATE OR REPLACE TABLE versions AS SELECT {', '.join(columns)}, born, died FROM (SELECT *, {died}::bigint AS died FROM sent) WHERE NOT deleted")
        db.execute(f"CREATE TABLE purged_{name} (gone {'text' if table.get('key') == 'barcode' else 'bigint'}, stamp bigint)")  # The keys that each purge has removed.
        for d in sorted((d for d in removals if d.latest != NEVER), key=lambda d: d.latest):
            before = d.latest - (d.op in ("delete", "update"))
            found = f"born <= {before} AND died > {before} AND ({d.value or 'true'})"
            if d.op == "update": db.execute(f"INSERT INTO versions SELECT * REPLACE ('{UPDATED_STATUS}' AS status, {d.latest} AS born) FROM versions WHERE {found}")
            if d.op == "purge" and "key" in table: db.execute(f"INSERT INTO purged_{name} SELECT {table['key']}, {d.latest} FROM versions WHERE {found}")
            db.execute(f"UPDATE versions SET died = {d.latest} WHERE {found}")
        db.execute(f"CREATE TABLE all_{name} AS FROM versions ORDER BY born")

    def load_multiset(self, db, name, batches, removals):
        held, ended = collections.defaultdict(list), []
        for stamp, _, _, event in sorted([(b["stamp"], 0, i, b) for i, b in enumerate(batches)] + [(d.latest, -1 if d.op == "delete" else 1, i, d) for i, d in enumerate(removals)]):
            if isinstance(event, Definition):
                for (k, v), stamps in held.items():
                    if db.execute(f"SELECT {event.value or 'true'} FROM (SELECT {k} AS k, {v} AS v)").fetchall()[0][0]:
                        ended += [(k, v, born, stamp) for born in stamps]; stamps.clear()
                continue
            for row in zip(event["rows"]["k"].to_pylist(), event["rows"]["v"].to_pylist()):
                if event["op"] == "insert": held[row].append(stamp)
                elif held[row]: ended.append((*row, held[row].pop(), stamp))
        ended += [(*row, born, NEVER) for row, stamps in held.items() for born in stamps]
        db.register("sent", pa.table({column: pa.array([row[i] for row in ended], pa.int64()) for i, column in enumerate(["k", "v", "born", "died"])}))
        db.execute(f"CREATE TABLE all_{name} AS FROM sent")

    def is_certain(self, names, t):
        """Whether the history says exactly what these relations held at time t."""
        if any(d.earliest <= t < d.latest and d.target in names for d in self.definitions if d.op in (*ROW_CHANGES, "replace", "doubt")): return False
        return all(len(set(self.retention[name].bounds(t))) == 1 for name in names if name in self.retention)

    def totals(self, times):
        """The content of `v_total` at each of these times, which rise, by plain arithmetic."""
        times, scans = np.array(times), self.scans
        horizons = np.maximum.accumulate([self.retention["scans"].bounds(int(t))[0] * 1000 for t in times])
        first = np.searchsorted(times, scans["born"])
        last = np.maximum(first, np.minimum(np.searchsorted(times, scans["died"]), np.searchsorted(horizons, scans["micros"])))
        counts, sums = np.zeros(len(times) + 1, "int64"), np.zeros(len(times) + 1, "int64")
        for total, value in ((counts, 1), (sums, scans["id"])):
            np.add.at(total, first, value); np.subtract.at(total, last, value)
        return list(zip(counts.cumsum().tolist(), sums.cumsum().tolist()))

    def with_relations(self, query, t, sealed):
        """The query, with each relation that it reads defined as of time t."""
        moment = lambda ms: f"make_timestamp({ms * 1000})"
        swap = SWAPS[next((d.value for d in reversed(self.definitions) if d.op == "replace" and d.latest <= t), 0)]
        windows = lambda table: f"SELECT time_bucket(to_milliseconds({WINDOW_MS}), ts) AS window_start, hub_id, count(*) AS n FROM all_{table} WHERE born <= {t} GROUP BY 1, 2"
        horizon = self.retention["bills"].bounds(t)[0]
        special = {"v_swap": swap, "archived": windows("pings"),
                   "v_final": f"FROM ({windows('bills')}) WHERE window_start + to_milliseconds({WINDOW_MS}) <= {moment(sealed or 0)} AND window_start > {moment(horizon)}"}
        needed, parts = relations(query) | ({"archived"} if "archived" in query else set()), []
        for name in (name for name in [*TABLES, *VIEWS, "archived"] if name in needed):
            expiry = f" AND ts > {moment(self.retention[name].bounds(t)[0])}" if name in self.retention else ""
            body = f"SELECT * EXCLUDE (born, died) FROM all_{name} WHERE born <= {t} AND died > {t}{expiry}" if name in TABLES else special.get(name) or ORACLE_SQL.get(name) or VIEWS[name]
            parts.append(f"{name} AS NOT MATERIALIZED ({body})")
        text = f"WITH {', '.join(parts)} FROM ({query})"
        for function, replacement in ORACLE_FUNCTIONS.items(): text = text.replace(function, replacement)
        return text.replace("now()", moment(t))


def as_json(value):
    """A value of DuckDB's as the HTTP API would give it."""
    return value.isoformat(timespec="microseconds").rstrip("0").rstrip(".") + "Z" if isinstance(value, datetime.datetime) else value


_db = None


def _evaluate(task):
    global _db
    index, path, text = task
    _db = _db or duckdb.connect(path, read_only=True, config={"threads": 1, "memory_limit": "1GB"})
    rows = _db.execute(text).fetchall()
    return index, [tuple(map(as_json, row)) for row in rows]


def evaluate(model, questions, must, seconds, jobs):
    """Yields the index and the rows of each (query, time, sealed), in order. After the first `must` it stops when the time is up."""
    end = time.monotonic() + seconds
    with multiprocessing.get_context("fork").Pool(jobs) as pool:
        for start in range(0, len(questions), 200):
            if start >= must and time.monotonic() > end: break
            tasks = [(i, model.path, model.with_relations(*questions[i])) for i in range(start, min(start + 200, len(questions)))]
            yield from pool.imap_unordered(_evaluate, tasks, 2)
