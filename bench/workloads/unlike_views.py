"""An online shop with 600 views that share no template, meant for 100,000 rows a second.

Of the rows, 50% are page visits, 30% order lines, 10% new orders and 10% orders that change their status. Customers and
products change too, under the rows that join with them. The views are the same whatever the seed.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent))

from parts.queries import Columns, Subject, queries
from parts.streams import SECOND, Slot, events, load, money, slots, times, trait, word_trait
from referee.workload import Batch, Params, Table

VIEWS, CUSTOMERS, PRODUCTS, SELLERS, LINES_PER_ORDER = 600, 500_000, 50_000, 2_000, 3
CUSTOMER_CHANGES_PER_S, PRODUCT_CHANGES_PER_S, SETTLED_AFTER_S = 100, 10, 5
COUNTRIES = "austria belgium denmark france germany ireland italy norway poland spain".split()
SEGMENTS = "consumer student business reseller".split()
CATEGORIES = "books garden toys kitchen audio shoes sports beauty tools pets office food".split()
CHANNELS = "search direct email social affiliate".split()
DEVICES = "phone laptop tablet".split()
PAYMENTS = "card wallet invoice voucher".split()
WAREHOUSES = "lyon leipzig poznan zaragoza malmo".split()
OUTCOMES = "paid packed shipped cancelled".split()


def tables(p: Params) -> list[Table]:
    customers = "customer_id int NOT NULL, country text NOT NULL, segment text NOT NULL, age int NOT NULL"
    products = """product_id int NOT NULL, seller_id int NOT NULL, category text NOT NULL,
                  list_price numeric(12, 2) NOT NULL, weight_g int NOT NULL"""
    orders = """order_id bigint NOT NULL, customer_id int NOT NULL, status text NOT NULL, payment text NOT NULL,
                postage int NOT NULL, coupon_id int, placed_at timestamptz NOT NULL"""
    lines = """line_id bigint NOT NULL, order_id bigint NOT NULL, product_id int NOT NULL, warehouse text NOT NULL,
               quantity int NOT NULL, price numeric(12, 2) NOT NULL, added_at timestamptz NOT NULL"""
    visits = """visit_id bigint NOT NULL, customer_id int, product_id int NOT NULL, channel text NOT NULL,
                device text NOT NULL, dwell_s int NOT NULL, visited_at timestamptz NOT NULL"""
    return [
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
    customer = Columns({"c.country": COUNTRIES, "c.segment": SEGMENTS}, {"c.age": range(18, 90)})
    product = Columns(
        {"p.category": CATEGORIES}, {"p.list_price": range(1, 500), "p.weight_g": range(10, 20_000)}, ("p.seller_id",)
    )
    order = Columns(
        {"o.status": ["placed", *OUTCOMES], "o.payment": PAYMENTS},
        {"o.postage": range(0, 2_000)},
        ("o.customer_id",),
        ("o.coupon_id IS NOT NULL",),
    )
    line = Columns({"l.warehouse": WAREHOUSES}, {"l.quantity": range(1, 10), "l.price": range(1, 500)}, ("l.product_id",))
    visit = Columns({"v.channel": CHANNELS, "v.device": DEVICES}, {"v.dwell_s": range(0, 600)}, ("v.product_id",))
    visitor = Columns(conditions=("v.customer_id IS NULL",))
    discount = Columns(conditions=("l.price < p.list_price",))
    has_ordered = "EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = v.customer_id)"
    buyer = Columns(conditions=(has_ordered, f"NOT {has_ordered}"))

    def orders(joins: str, columns: Columns) -> Subject:
        return Subject(f"orders o {joins}", "o.order_id", "o.placed_at", order + columns)

    def lines(joins: str, columns: Columns) -> Subject:
        return Subject(f"lines l {joins}", "l.line_id", "l.added_at", line + columns)

    def visits(joins: str, columns: Columns) -> Subject:
        return Subject(f"visits v {joins}", "v.visit_id", "v.visited_at", visit + columns)

    its_order, its_product = "JOIN orders o ON o.order_id = l.order_id", "JOIN products p ON p.product_id = l.product_id"
    its_customer = "JOIN customers c ON c.customer_id = o.customer_id"
    return [
        orders("", Columns()),
        orders(its_customer, customer),
        lines(its_product, product + discount),
        lines(its_order, order),
        lines(f"{its_order} {its_customer}", order + customer),
        lines(f"{its_product} {its_order} {its_customer}", product + discount + order + customer),
        visits("", visitor + buyer),
        visits("JOIN products p ON p.product_id = v.product_id", visitor + product),
        visits("LEFT JOIN customers c ON c.customer_id = v.customer_id", Columns(customer.labels)),
    ]


def preload(p: Params, start_ms: int) -> Iterator[Batch]:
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


def customers(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "customer_id": numbers.astype(np.int32),
        "country": word_trait(numbers, 0, COUNTRIES),
        "segment": word_trait(numbers + revision, 1, SEGMENTS),
        "age": trait(numbers, 2, 18, 90),
    }


def products(numbers: np.ndarray, revision: int = 0) -> dict:
    return {
        "product_id": numbers.astype(np.int32),
        "seller_id": trait(numbers, 3, 0, SELLERS),
        "category": word_trait(numbers, 4, CATEGORIES),
        "list_price": money(trait(numbers + revision, 5, 100, 50_000)),
        "weight_g": trait(numbers, 6, 10, 20_000),
    }


def orders(numbers: np.ndarray, status, placed_at) -> dict:
    return {
        "order_id": numbers,
        "customer_id": trait(numbers, 7, 0, CUSTOMERS),
        "status": status,
        "payment": word_trait(numbers, 8, PAYMENTS),
        "postage": trait(numbers, 9, 0, 2_000),
        "coupon_id": np.ma.masked_greater(trait(numbers, 10, 0, 1_000), 100),
        "placed_at": placed_at,
    }


def lines(slot: Slot, numbers: np.ndarray) -> dict:
    count = len(numbers)
    return {
        "line_id": numbers,
        "order_id": numbers // LINES_PER_ORDER,
        "product_id": slot.zipf(PRODUCTS, count).astype(np.int32),
        "warehouse": slot.among(WAREHOUSES, count),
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
        "product_id": slot.zipf(PRODUCTS, count).astype(np.int32),
        "channel": slot.among(CHANNELS, count),
        "device": slot.among(DEVICES, count),
        "dwell_s": slot.between(0, 600, count),
        "visited_at": slot.recent_times(count),
    }
