"""An online shop with 600 views that share no template, meant for 100,000 rows a second.

Of the rows, 50% are page visits, 30% order lines, 10% new orders and 10% orders that change their status. Some lines are
returned and some orders erased. Customers, products and sellers change too, under the rows that join with them.

No table has a hint, most columns have nulls, and some foreign keys lead nowhere. Half of the views have an outer join,
and a quarter have a subquery. Give the run a retention that is shorter than itself, so that rows expire. The views are
the same whatever the seed.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.queries import Columns, Link, Subject, queries
from parts.streams import SECOND, Slot, events, load, money, slots, times, trait, word_trait
from referee.workload import Batch, Params, Table

VIEWS, CUSTOMERS, PRODUCTS, SELLERS, LINES_PER_ORDER = 600, 500_000, 50_000, 2_000, 3
CUSTOMER_CHANGES_PER_S, PRODUCT_CHANGES_PER_S, SETTLED_AFTER_S = 100, 10, 5
LINES_PER_RETURN, ORDERS_PER_ERASURE, RETURNED_AFTER_S = 15, 100, 10
COUNTRIES = "austria belgium denmark france germany ireland italy norway poland spain".split()
SEGMENTS = "consumer student business reseller".split()
CATEGORIES = "books garden toys kitchen audio shoes sports beauty tools pets office food".split()
CHANNELS = "search direct email social affiliate".split()
DEVICES = "phone laptop tablet".split()
PAYMENTS = "card wallet invoice voucher".split()
WAREHOUSES = "lyon leipzig poznan zaragoza malmo".split()
OUTCOMES = "paid packed shipped cancelled".split()
REASONS = "size faulty late unwanted".split()


def tables(p: Params) -> list[Table]:
    customers = "customer_id int NOT NULL, country text NOT NULL, segment text, age int"
    products = """product_id int NOT NULL, seller_id int, category text NOT NULL,
                  list_price numeric(12, 2) NOT NULL, weight_g int"""
    orders = """order_id bigint NOT NULL, customer_id int, status text NOT NULL, payment text,
                postage int, coupon_id int, placed_at timestamptz NOT NULL"""
    lines = """line_id bigint NOT NULL, order_id bigint NOT NULL, product_id int NOT NULL, warehouse text,
               quantity int NOT NULL, price numeric(12, 2) NOT NULL, added_at timestamptz NOT NULL"""
    visits = """visit_id bigint NOT NULL, customer_id int, product_id int, channel text,
                device text NOT NULL, dwell_s int, visited_at timestamptz NOT NULL"""
    returns = "line_id bigint NOT NULL, reason text, refund numeric(12, 2), returned_at timestamptz NOT NULL"
    return [
        Table("sellers", "seller_id int NOT NULL, region text, rating int", key=("seller_id",)),
        Table("returns", returns, key=("line_id",), event_time="returned_at", retention_s=p.retention_s),
        Table("customers", customers, key=("customer_id",)),
        Table("products", products, key=("product_id",)),
        Table("orders", orders, key=("order_id",), event_time="placed_at", retention_s=p.retention_s),
        events(p, "lines", lines, "added_at"),
        events(p, "visits", visits, "visited_at"),
    ]


def helper_views(p: Params) -> dict[str, str]:
    return {}


def views(p: Params) -> dict[str, str]:
    return queries(subjects(), VIEWS, seed=0)


def subjects() -> list[Subject]:
    # A subquery names its table x, and has no subqueries of its own.
    x_orders = Subject("orders x", "x.order_id", "x.placed_at", order_columns("x"))
    x_lines = Subject("lines x", "x.line_id", "x.added_at", line_columns("x"))
    x_visits = Subject("visits x", "x.visit_id", "x.visited_at", visit_columns("x"))
    x_returns = Subject("returns x", "x.line_id", "x.returned_at", return_columns("x"))
    x_customers = Subject("customers x", "x.customer_id", None, customer_columns("x"))
    x_products = Subject("products x", "x.product_id", None, product_columns("x"))

    def links(*targets: tuple[str, Subject]) -> Columns:
        return Columns(links=tuple(Link(outer, f"x.{outer[2:]}", subject) for outer, subject in targets))

    order = order_columns("o")
    line = line_columns("l") + links(("l.line_id", x_returns), ("l.order_id", x_orders), ("l.product_id", x_products))
    visit = visit_columns("v") + links(("v.customer_id", x_orders), ("v.customer_id", x_customers))
    placed = order + links(("o.order_id", x_lines), ("o.customer_id", x_visits), ("o.customer_id", x_customers))
    customer, product, returned = customer_columns("c"), product_columns("p"), return_columns("r")
    seller = Columns({"s.region": COUNTRIES}, {"s.rating": range(1, 6)})
    discount = Columns(conditions=("l.price < p.list_price",))

    def orders(joins: str, columns: Columns) -> Subject:
        return Subject(f"orders o {joins}", "o.order_id", "o.placed_at", placed + columns)

    def lines(joins: str, columns: Columns) -> Subject:
        return Subject(f"lines l {joins}", "l.line_id", "l.added_at", line + columns)

    def visits(joins: str, columns: Columns) -> Subject:
        return Subject(f"visits v {joins}", "v.visit_id", "v.visited_at", visit + columns)

    its_order, its_product = "JOIN orders o ON o.order_id = l.order_id", "JOIN products p ON p.product_id = l.product_id"
    its_customer = "JOIN customers c ON c.customer_id = o.customer_id"
    its_seller = "JOIN sellers s ON s.seller_id = p.seller_id"
    viewed = "JOIN products p ON p.product_id = v.product_id"
    visitor = "JOIN customers c ON c.customer_id = v.customer_id"
    return [
        orders("", Columns()),
        orders(its_customer, customer),
        orders(f"LEFT {its_customer}", customer),
        lines(its_product, product + discount),
        lines(f"{its_product} LEFT {its_seller}", product + discount + seller),
        lines(its_order, order),
        lines(f"LEFT {its_order} LEFT {its_customer}", order + customer),
        lines(f"{its_product} {its_order} {its_customer}", product + discount + order + customer),
        lines("LEFT JOIN returns r ON r.line_id = l.line_id", returned),
        visits("", Columns()),
        visits(viewed, product),
        visits(f"LEFT {visitor}", customer),
        visits(f"LEFT {viewed} LEFT {visitor}", product + customer),
    ]


def customer_columns(c: str) -> Columns:
    return Columns({f"{c}.country": COUNTRIES, f"{c}.segment": SEGMENTS}, {f"{c}.age": range(18, 90)})


def product_columns(p: str) -> Columns:
    amounts = {f"{p}.list_price": range(1, 500), f"{p}.weight_g": range(10, 20_000)}
    return Columns({f"{p}.category": CATEGORIES}, amounts, (f"{p}.seller_id",))


def order_columns(o: str) -> Columns:
    labels = {f"{o}.status": ["placed", *OUTCOMES], f"{o}.payment": PAYMENTS}
    return Columns(labels, {f"{o}.postage": range(0, 2_000)}, (f"{o}.customer_id",), (f"{o}.coupon_id IS NOT NULL",))


def line_columns(line: str) -> Columns:
    amounts = {f"{line}.quantity": range(1, 10), f"{line}.price": range(1, 500)}
    return Columns({f"{line}.warehouse": WAREHOUSES}, amounts, (f"{line}.product_id",))


def visit_columns(v: str) -> Columns:
    labels = {f"{v}.channel": CHANNELS, f"{v}.device": DEVICES}
    return Columns(labels, {f"{v}.dwell_s": range(0, 600)}, (f"{v}.product_id",), (f"{v}.customer_id IS NULL",))


def return_columns(r: str) -> Columns:
    return Columns({f"{r}.reason": REASONS}, {f"{r}.refund": range(1, 500)})


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
    # A tenth of the sellers that products name have left.
    yield from load("sellers", SELLERS * 9 // 10, sellers)
    yield from load("customers", CUSTOMERS, customers)
    yield from load("products", PRODUCTS, products)


def stream(p: Params, start_ms: int, lane: int, lanes: int) -> Iterator[Batch]:
    orders_per_s = p.rate // 10

    def orders_of(numbers: np.ndarray, status) -> dict:
        return orders(numbers, status, times(1000 * start_ms + numbers * SECOND // orders_per_s))

    for slot in slots(p, start_ms, lane, lanes):
        placed = slot.serials(orders_per_s)
        settled = placed[placed >= SETTLED_AFTER_S * orders_per_s] - SETTLED_AFTER_S * orders_per_s
        yield slot.batch("orders", orders_of(placed, slot.among(["placed"], len(placed))))
        yield slot.batch("orders", orders_of(settled, slot.among(OUTCOMES, len(settled))))
        yield slot.batch("lines", lines(slot, slot.serials(LINES_PER_ORDER * orders_per_s)))
        yield slot.batch("visits", visits(slot, slot.serials(p.rate // 2)))
        changed = slot.between(0, CUSTOMERS, len(slot.serials(CUSTOMER_CHANGES_PER_S)))
        yield slot.batch("customers", customers(changed, revision=slot.ms))
        changed = slot.between(0, PRODUCTS, len(slot.serials(PRODUCT_CHANGES_PER_S)))
        yield slot.batch("products", products(changed, revision=slot.ms))
        if slot.is_every(1000):
            yield slot.batch("sellers", sellers(slot.between(0, SELLERS * 9 // 10, 1), revision=slot.ms))

        earlier = placed[placed >= RETURNED_AFTER_S * orders_per_s] - RETURNED_AFTER_S * orders_per_s
        returned = LINES_PER_ORDER * earlier[earlier % (LINES_PER_RETURN // LINES_PER_ORDER) == 0]
        yield slot.batch("returns", returns(slot, returned))
        yield slot.batch("orders", {"order_id": earlier[earlier % ORDERS_PER_ERASURE == 1]}, op="delete")


def sometimes(values, numbers: np.ndarray, purpose: int, null_pct: int) -> pa.Array:
    """Replaces some of the `values` with nulls. Which ones follows from the `numbers` of their rows."""
    return pc.if_else(trait(numbers, 100 + purpose, 0, 100) < null_pct, None, values)


def sellers(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "seller_id": numbers.astype(np.int32),
        "region": sometimes(word_trait(numbers, 11, COUNTRIES), numbers, 0, 10),
        "rating": sometimes(trait(numbers + revision, 12, 1, 6), numbers, 1, 20),
    }


def returns(slot: Slot, lines: np.ndarray) -> dict:
    return {
        "line_id": lines,
        "reason": sometimes(slot.among(REASONS, len(lines)), lines, 2, 30),
        "refund": sometimes(money(slot.between(100, 50_000, len(lines))), lines, 3, 20),
        "returned_at": slot.recent_times(len(lines)),
    }


def customers(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "customer_id": numbers.astype(np.int32),
        "country": word_trait(numbers, 0, COUNTRIES),
        "segment": sometimes(word_trait(numbers + revision, 1, SEGMENTS), numbers, 4, 15),
        "age": sometimes(trait(numbers, 2, 18, 90), numbers, 5, 25),
    }


def products(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "product_id": numbers.astype(np.int32),
        "seller_id": sometimes(trait(numbers, 3, 0, SELLERS), numbers, 6, 10),
        "category": word_trait(numbers, 4, CATEGORIES),
        "list_price": money(trait(numbers + revision, 5, 100, 50_000)),
        "weight_g": sometimes(trait(numbers, 6, 10, 20_000), numbers, 7, 10),
    }


def orders(numbers: np.ndarray, status, placed_at) -> dict:
    return {
        "order_id": numbers,
        "customer_id": sometimes(trait(numbers, 7, 0, CUSTOMERS * 21 // 20), numbers, 8, 10),
        "status": status,
        "payment": sometimes(word_trait(numbers, 8, PAYMENTS), numbers, 9, 10),
        "postage": sometimes(trait(numbers, 9, 0, 2_000), numbers, 10, 20),
        "coupon_id": np.ma.masked_greater(trait(numbers, 10, 0, 1_000), 100),
        "placed_at": placed_at,
    }


def lines(slot: Slot, numbers: np.ndarray) -> dict:
    count = len(numbers)
    return {
        "line_id": numbers,
        "order_id": numbers // LINES_PER_ORDER,
        "product_id": slot.zipf(PRODUCTS, count).astype(np.int32),
        "warehouse": sometimes(slot.among(WAREHOUSES, count), numbers, 11, 10),
        "quantity": 1 + slot.zipf(9, count).astype(np.int32),
        "price": money(slot.between(100, 50_000, count)),
        "added_at": slot.recent_times(count),
    }


def visits(slot: Slot, numbers: np.ndarray) -> dict:
    """A third of the visitors are not signed in."""
    count = len(numbers)
    return {
        "visit_id": numbers,
        "customer_id": np.ma.masked_greater_equal(slot.between(0, CUSTOMERS * 3 // 2, count), CUSTOMERS),
        "product_id": sometimes(slot.zipf(PRODUCTS, count).astype(np.int32), numbers, 12, 20),
        "channel": sometimes(slot.among(CHANNELS, count), numbers, 13, 25),
        "device": slot.among(DEVICES, count),
        "dwell_s": sometimes(slot.between(0, 600, count), numbers, 14, 15),
        "visited_at": slot.recent_times(count),
    }
