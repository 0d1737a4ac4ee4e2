"""Keeps all 99 queries of TPC-DS as materialized views, and compares each with PostgreSQL as the tables change.

usage: tpcds.py DSN_DELTAFLOW DSN_POSTGRES

The queries and the rows come from DuckDB's `tpcds` extension, so none of them is in this repository.
"""

import math
import re
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
import duckdb_extension_tpcds
import psycopg
from psycopg.errors import CannotConnectNow, InsufficientResources

SCALE = 0.1
FLOATS = (700, 701)
# Each large table, and a column by which its rows are divided between the rounds.
FACTS = {
    "store_sales": "ss_ticket_number",
    "store_returns": "sr_ticket_number",
    "catalog_sales": "cs_order_number",
    "catalog_returns": "cr_order_number",
    "web_sales": "ws_order_number",
    "web_returns": "wr_order_number",
    "inventory": "inv_item_sk",
}
# At this scale many queries look for a store, an item or a date that no sale has. These statements give them some.
MATCHES = [
    "UPDATE store SET s_store_name = 'ese', s_market_id = 8, s_county = 'Williamson County', s_state = 'TN', s_zip = '24128'",
    "INSERT INTO store (s_store_sk, s_store_id, s_store_name, s_zip) VALUES (4, 'fourth', 'able', '30868')",
    "UPDATE store_sales SET ss_store_sk = 4 WHERE ss_ticket_number % 20 = 0",
    "UPDATE store_sales SET ss_sales_price = ss_sales_price / 100 WHERE ss_item_sk % 50 = 0",
    "UPDATE call_center SET cc_county = 'Williamson County'",
    "UPDATE web_site SET web_company_name = 'pri'",
    "UPDATE web_page SET wp_char_count = 5100 WHERE wp_web_page_sk % 2 = 0",
    "UPDATE reason SET r_reason_desc = 'reason 28' WHERE r_reason_sk = 1",
    "UPDATE catalog_sales SET cs_warehouse_sk = 2 WHERE cs_item_sk % 5 = 0",
    "UPDATE web_sales SET ws_warehouse_sk = 2 WHERE ws_item_sk % 5 = 0",
    "UPDATE item SET i_manufact_id = (ARRAY[977, 350, 677, 129, 740])[i_item_sk / 8 % 5 + 1], i_current_price = 70 WHERE i_item_sk % 8 = 1",
    "UPDATE item SET i_category = 'Women', i_class = 'maternity', i_color = 'powder', i_units = 'Oz', i_size = 'medium' WHERE i_item_sk % 16 = 1",
    "UPDATE item SET i_color = (ARRAY['peach', 'purple'])[i_item_sk / 4 % 2 + 1], i_current_price = 70 WHERE i_item_sk % 4 = 2",
    "UPDATE customer_address SET ca_zip = '24128', ca_county = 'Williamson County', ca_state = 'TN' WHERE ca_address_sk % 8 = 1",
    "UPDATE customer_address SET ca_gmt_offset = -7, ca_state = (ARRAY['IL', 'GA', 'OH'])[ca_address_sk % 3 + 1] WHERE ca_address_sk % 4 = 3",
    "UPDATE customer_demographics SET cd_marital_status = 'M', cd_education_status = 'Unknown' WHERE cd_demo_sk % 8 = 0",
    "UPDATE customer_demographics SET cd_marital_status = 'S', cd_education_status = 'College' WHERE cd_demo_sk % 8 = 1",
    "UPDATE store_sales SET ss_customer_sk = ss_item_sk % 200 WHERE ss_item_sk % 10 = 1",
    "UPDATE store_returns SET sr_customer_sk = sr_item_sk % 200 WHERE sr_item_sk % 10 = 1",
    "UPDATE catalog_sales SET cs_bill_customer_sk = cs_item_sk % 200 WHERE cs_item_sk % 10 = 1",
    "UPDATE web_sales SET ws_bill_customer_sk = ws_item_sk % 200 WHERE ws_item_sk % 10 = 1",
    "UPDATE store_returns SET sr_returned_date_sk = 2451726 WHERE sr_item_sk % 50 = 3",
    "UPDATE catalog_returns SET cr_returned_date_sk = 2451726 WHERE cr_item_sk % 50 = 3",
    "UPDATE web_returns SET wr_returned_date_sk = 2451726 WHERE wr_item_sk % 50 = 3",
    "UPDATE web_returns SET wr_returning_cdemo_sk = wr_refunded_cdemo_sk",
    "UPDATE web_sales SET ws_net_profit = 175, ws_sales_price = 75 WHERE ws_item_sk % 3 = 0",
    "UPDATE store_sales SET ss_hdemo_sk = NULL WHERE ss_ticket_number % 3 = 0 AND ss_item_sk % 4 > 0",
]
UPDATES = [
    "UPDATE store_sales SET ss_quantity = 101 - ss_quantity, ss_sales_price = ss_sales_price + 1 WHERE ss_item_sk % 5 = 0",
    "UPDATE catalog_sales SET cs_sold_date_sk = cs_sold_date_sk + 30 WHERE cs_order_number % 6 = 0",
    "UPDATE web_sales SET ws_bill_customer_sk = ws_bill_customer_sk % 500 + 1 WHERE ws_order_number % 3 = 0",
    "UPDATE web_returns SET wr_return_amt = wr_return_amt * 4 WHERE wr_return_amt < 10000 AND wr_item_sk % 2 = 0",
    "UPDATE store_returns SET sr_return_amt = NULL WHERE sr_item_sk % 9 = 0",
    "UPDATE inventory SET inv_quantity_on_hand = inv_quantity_on_hand / 2 WHERE inv_item_sk % 4 = 0",
    "UPDATE item SET i_manufact_id = i_manufact_id % 1000 + 1, i_current_price = i_current_price * 2 WHERE i_item_sk % 3 = 0",
    "UPDATE customer SET c_current_addr_sk = c_current_addr_sk % 4000 + 7 WHERE c_customer_sk % 4 = 0",
    "UPDATE customer_address SET ca_state = 'TN', ca_gmt_offset = -5 WHERE ca_address_sk % 10 = 0",
    "UPDATE household_demographics SET hd_dep_count = 9 - hd_dep_count WHERE hd_demo_sk % 5 = 0",
]
DELETES = [
    *(f"DELETE FROM {table} WHERE {column} % 7 = 3" for table, column in FACTS.items()),
    "DELETE FROM customer WHERE c_customer_sk % 11 = 0",
    "DELETE FROM item WHERE i_item_sk % 13 = 0",
    "DELETE FROM date_dim WHERE d_dom = 13",
]


def generator(scale, keys):
    database = duckdb.connect()
    database.load_extension(str(next(Path(duckdb_extension_tpcds.__file__).parent.glob("extensions/*/*"))))
    database.execute(f"SET enable_progress_bar = false; CALL dsdgen(sf = {scale}, keys = {keys})")
    return database


def answer(database, query):
    """The rows as the server's own text. Floats are rounded, since PostgreSQL's depend on the order of a sum."""
    result = database.execute(query).pgresult

    def cell(row, column):
        text = result.get_value(row, column)
        return text and (f"{float(text):.10g}" if result.ftype(column) in FLOATS else bytes(text).decode())

    return Counter(tuple(cell(row, column) for column in range(result.nfields)) for row in range(result.ntuples))


def copy_in(database, table, csv):
    with database.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
        copy.write(csv)


def persist(action, *arguments):
    """Repeats an action while the server says that it is busy. A write that was applied twice would fail the comparison."""
    for _ in range(600):
        with suppress(CannotConnectNow, InsufficientResources):
            return action(*arguments)
        time.sleep(1)
    raise TimeoutError("the server stays busy")


class Comparison:
    def __init__(self, our_dsn, their_dsn):
        self.their_dsn = their_dsn
        self.ours = psycopg.connect(our_dsn, autocommit=True)
        self.theirs = psycopg.connect(their_dsn, autocommit=True)
        self.rows = generator(SCALE, keys=False)
        listed = self.rows.execute("FROM tpcds_queries()").fetchall()
        self.queries = {f"q{number}": text.strip().rstrip(";") for number, text in listed}
        self.answers = {name: [] for name in self.queries}
        self.wrong = []

    def run(self, statement):
        counts = [persist(database.execute, statement).rowcount for database in (self.ours, self.theirs)]
        assert max(counts) <= 0 or counts[0] == counts[1], f"{statement} changed {counts} rows"

    def create_tables(self):
        constraints = "SELECT table_name, constraint_column_names FROM duckdb_constraints() WHERE constraint_type = 'PRIMARY KEY'"
        keys = dict(generator(0, keys=True).execute(constraints).fetchall())
        for table, definition in self.rows.execute("SELECT table_name, sql FROM duckdb_tables()").fetchall():
            self.run(f"{definition.removesuffix(');')}, PRIMARY KEY ({', '.join(keys[table])}))")
            self.load(table, f"{FACTS[table]} % 2 = 0" if table in FACTS else "true")

    def load(self, table, condition):
        with tempfile.NamedTemporaryFile() as file:
            self.rows.execute(f"COPY (FROM {table} WHERE {condition}) TO '{file.name}' (FORMAT csv, HEADER false, USE_TMP_FILE false)")
            for database in self.ours, self.theirs:
                persist(copy_in, database, table, Path(file.name).read_bytes())

    def create_views(self):
        script = ""
        for name, query in self.queries.items():
            # Some queries give two columns one name, which a view may not.
            width = self.theirs.execute(f"SELECT * FROM ({query}) AS q LIMIT 0").pgresult.nfields
            columns = ", ".join(f"c{column}" for column in range(width))
            script += f"CREATE MATERIALIZED VIEW {name} ({columns}) AS {query}\n;"
        self.ours.execute(script)

    def expected(self, query):
        """How many rows the answer has, and the rows that it may have, which are more if there are ties at its LIMIT."""
        with psycopg.connect(self.their_dsn, autocommit=True) as database:
            database.execute("SET enable_nestloop = off; SET jit = off; SET work_mem = '64MB'")
            limit = re.search(r"\bLIMIT (\d+)\s*$", query)
            if limit and "ORDER BY" in query:
                query = f"{query[: limit.start()]} FETCH FIRST {limit[1]} ROWS WITH TIES"
            rows = answer(database, query)
        return min(rows.total(), int(limit[1]) if limit else math.inf), rows

    def check(self, stage):
        self.theirs.execute("ANALYZE")
        with ThreadPoolExecutor(4) as pool:
            for name, (count, allowed) in zip(self.queries, pool.map(self.expected, self.queries.values())):
                found = persist(answer, self.ours, f"SELECT * FROM {name}")
                self.answers[name].append(found)
                if found.total() != count or found - allowed:
                    self.wrong.append(name)
                    print(f"{name} has {found.total()} rows for {count}, and these are wrong: {list(found - allowed)[:3]}")
        print(f"{time.strftime('%T')} {stage}: {sum(bool(answers[-1]) for answers in self.answers.values())} answers have rows", flush=True)


def main(our_dsn, their_dsn):
    comparison = Comparison(our_dsn, their_dsn)
    comparison.create_tables()
    print(f"{time.strftime('%T')} loaded", flush=True)
    comparison.create_views()
    print(f"{time.strftime('%T')} created the views", flush=True)
    comparison.check("backfilled from half of the rows")
    for table, column in FACTS.items():
        comparison.load(table, f"{column} % 2 = 1")
    comparison.check("after inserting the rest")
    for stage, statements in ("after making matches", MATCHES), ("after updates", UPDATES), ("after deletes", DELETES):
        for statement in statements:
            comparison.run(statement)
        comparison.check(stage)
    constant = [name for name, answers in comparison.answers.items() if all(rows == answers[0] for rows in answers)]
    print(f"{len(comparison.queries)} views, of which these never changed: {' '.join(constant)}")
    return f"wrong: {' '.join(comparison.wrong)}" if comparison.wrong else None


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
