"""Makes up queries about a schema, as many different people might ask them.

Invariant: no two queries share a template. They differ even with every constant blanked out, so an engine can't
serve two of them by one query with a parameter. Each has one right answer, of a size that a person might look at.
"""

import re
from dataclasses import dataclass, field
from random import Random

CONSTANT = re.compile(r"'[^']*'|\b\d+(\.\d+)?\b")
LIST_OF_CONSTANTS = re.compile(r"\?(, \?)+")
WINDOWS = ("10 seconds", "20 seconds", "45 seconds", "1 minute", "90 seconds", "15 minutes")
SUBQUERY_SHARE = 0.2


@dataclass(frozen=True)
class Columns:
    """What can be asked of one table. Columns are named with the table's alias."""

    labels: dict[str, list[str]] = field(default_factory=dict)  # text with few values -> those values
    amounts: dict[str, range] = field(default_factory=dict)  # numbers -> their range
    entities: tuple[str, ...] = ()  # keys with many values
    conditions: tuple[str, ...] = ()  # whatever else people filter by
    links: tuple["Link", ...] = ()  # the tables that subqueries may ask about

    def __add__(self, other: "Columns") -> "Columns":
        return Columns(
            self.labels | other.labels,
            self.amounts | other.amounts,
            self.entities + other.entities,
            self.conditions + other.conditions,
            self.links + other.links,
        )


@dataclass(frozen=True)
class Link:
    """Leads from the column `outer` of a query to those rows of `subject` whose column `inner` equals it."""

    outer: str
    inner: str
    subject: "Subject"


@dataclass(frozen=True)
class Subject:
    """A table of facts, with what it is joined to."""

    source: str
    key: str
    time: str | None
    columns: Columns


def queries(subjects: list[Subject], count: int, seed: int) -> dict[str, str]:
    random, by_template = Random(seed), {}
    while len(by_template) < count:
        [form] = random.choices(list(FORMS), list(FORMS.values()))
        sql = form(Asker(random.choice(subjects), random))
        by_template.setdefault(template(sql), (f"{form.__name__}_{len(by_template)}", sql))
    return dict(by_template.values())


def template(sql: str) -> tuple[str, ...]:
    """Blind to constants, and also to the order of columns and conditions."""
    return tuple(sorted(re.findall(r"[\w.]+|\S", LIST_OF_CONSTANTS.sub("?", CONSTANT.sub("?", sql)))))


class Asker:
    """Draws the pieces of one query."""

    def __init__(self, subject: Subject, random: Random):
        self.subject, self.columns, self.random = subject, subject.columns, random

    def label(self) -> str:
        return self.random.choice(list(self.columns.labels))

    def amount(self) -> str:
        return self.random.choice(list(self.columns.amounts))

    def entity(self) -> str:
        return self.random.choice(self.columns.entities)

    def few(self) -> int:
        return self.random.choice([3, 5, 10, 20, 50])

    def rows(self) -> str:
        """A FROM clause, one to three conditions that each test a column of their own, and sometimes a subquery."""
        conditions = self.conditions(self.random.randint(1, 3))
        if self.columns.links and self.random.random() < SUBQUERY_SHARE:
            conditions.append(self.subquery(self.random.choice(self.columns.links)))
        return f"FROM {self.subject.source} WHERE {' AND '.join(conditions)}"

    def conditions(self, count: int) -> list[str]:
        columns = [*self.columns.labels, *self.columns.amounts, *self.columns.conditions, self.subject.time]
        return [self.condition(column) for column in self.random.sample(list(filter(None, columns)), count)]

    def subquery(self, link: Link) -> str:
        """A condition on the rows that `link` leads to. The subquery has a filter of its own, so that few are equal."""
        inner = Asker(link.subject, self.random)
        rows = f"FROM {link.subject.source} WHERE {inner.conditions(1)[0]}"
        correlated = f"{rows} AND {link.inner} = {link.outer}"
        amount = inner.amount()
        tests = [
            f"EXISTS (SELECT 1 {correlated})",
            f"NOT EXISTS (SELECT 1 {correlated})",
            f"{link.outer} IN (SELECT {link.inner} {rows})",
            f"{link.outer} NOT IN (SELECT {link.inner} {rows} AND {link.inner} IS NOT NULL)",
            f"(SELECT count(*) {correlated}) < {self.random.randint(2, 4)}",
            f"(SELECT max({amount}) {correlated}) >= {self.random.choice(inner.columns.amounts[amount])}",
        ]
        return self.random.choice(tests)

    def condition(self, column: str) -> str:
        if values := self.columns.labels.get(column):
            one, other = self.random.sample(values, 2)
            tests = [f"= '{one}'", f"= '{one}'", f"<> '{one}'", f"IN ('{one}', '{other}')", f"LIKE '{one[:2]}%'"]
            tests += ["IS NULL", f"IS DISTINCT FROM '{one}'"]
        elif values := self.columns.amounts.get(column):
            low, high = sorted(self.random.sample(values, 2))
            tests = [f">= {high}", f"<= {low}", f"BETWEEN {low} AND {high}"]
        elif column == self.subject.time:
            tests = [f"+ interval '{span}' > now()" for span in WINDOWS]
        else:
            return column
        return f"{column} {self.random.choice(tests)}"

    def total(self) -> str:
        return self.random.choice(["count(*)", f"sum({self.amount()})"])

    def measures(self) -> str:
        choices = [
            "count(*)",
            f"sum({self.amount()})",
            f"sum({self.amount()} * {self.amount()})",
            f"{self.random.choice(['min', 'max'])}({self.random.choice([self.amount(), self.subject.time])})",
            f"count(*) FILTER (WHERE {self.condition(self.label())})",
            f"sum(CASE WHEN {self.condition(self.amount())} THEN {self.amount()} ELSE 0 END)",
            f"count(DISTINCT {self.entity()})",
            f"count({self.amount()})",
            f"sum(coalesce({self.amount()}, {self.amount()}, 0))",
        ]
        chosen = self.random.sample(choices, self.random.randint(1, 3))
        return ", ".join(f"{measure} AS measure_{'abc'[place]}" for place, measure in enumerate(chosen))


def totals(ask: Asker) -> str:
    return f"SELECT {ask.measures()} {ask.rows()}"


def breakdown(ask: Asker) -> str:
    return f"SELECT {ask.label()} AS label, {ask.measures()} {ask.rows()} GROUP BY 1"


def crosstab(ask: Asker) -> str:
    down, across = ask.random.sample(list(ask.columns.labels), 2)
    return f"SELECT {down} AS down, {across} AS across, {ask.total()} AS total {ask.rows()} GROUP BY 1, 2"


def trend(ask: Asker) -> str:
    period = f"date_trunc('{ask.random.choice(['minute', 'hour'])}', {ask.subject.time})"
    return f"SELECT {period} AS period, {ask.measures()} {ask.rows()} GROUP BY 1"


def leaders(ask: Asker) -> str:
    totals = f"SELECT {ask.entity()} AS who, {ask.total()} AS total {ask.rows()} GROUP BY 1"
    return f"{totals} ORDER BY 2 DESC NULLS LAST, 1 NULLS LAST LIMIT {ask.few()}"


def extremes(ask: Asker) -> str:
    rows = f"SELECT {ask.subject.key} AS id, {ask.amount()} AS amount, {ask.label()} AS label {ask.rows()}"
    return f"{rows} ORDER BY 2 {ask.random.choice(['ASC', 'DESC'])} NULLS LAST, 1 LIMIT {ask.few()}"


def podiums(ask: Asker) -> str:
    label, amount, key = ask.label(), ask.amount(), ask.subject.key
    place = f"row_number() OVER (PARTITION BY {label} ORDER BY {amount} DESC NULLS LAST, {key})"
    ranked = f"SELECT {label} AS label, {key} AS id, {amount} AS amount, {place} AS place {ask.rows()}"
    return f"SELECT label, id, amount FROM ({ranked}) ranked WHERE place <= {ask.random.randint(2, 5)}"


def latest(ask: Asker) -> str:
    label, key, time = ask.label(), ask.subject.key, ask.subject.time
    rows = f"SELECT DISTINCT ON ({label}) {label} AS label, {key} AS id, {ask.amount()} AS amount {ask.rows()}"
    return f"{rows} ORDER BY {label}, {time} DESC, {key}"


def regulars(ask: Asker) -> str:
    who = f"SELECT {ask.entity()} AS who {ask.rows()} GROUP BY 1 HAVING count(*) >= {ask.few()}"
    return f"SELECT count(*) AS regulars FROM ({who}) frequent"


def audit(ask: Asker) -> str:
    key = ask.subject.key
    sampled = f"{key} % 1000 = {ask.random.randrange(1000)}"
    return f"SELECT {key} AS id, {ask.label()} AS label, {ask.amount()} AS amount {ask.rows()} AND {sampled}"


def above_average(ask: Asker) -> str:
    parts = f"WITH parts AS (SELECT {ask.label()} AS label, {ask.total()} AS total {ask.rows()} GROUP BY 1)"
    return f"{parts} SELECT label FROM parts WHERE total * (SELECT count(*) FROM parts) >= (SELECT sum(total) FROM parts)"


def overlap(ask: Asker) -> str:
    who, operation = f"SELECT {ask.entity()} AS who", ask.random.choice(["INTERSECT", "EXCEPT", "UNION"])
    return f"SELECT count(*) AS members FROM ({who} {ask.rows()} {operation} {who} {ask.rows()}) combined"


def comparison(ask: Asker) -> str:
    label = ask.label()
    this, that = (f"SELECT {label} AS label, {ask.total()} AS total {ask.rows()} GROUP BY 1" for _ in range(2))
    columns = "coalesce(this.label, that.label) AS label, this.total AS this_total, that.total AS that_total"
    return f"SELECT {columns} FROM ({this}) this FULL JOIN ({that}) that ON that.label = this.label"


def returning(ask: Asker) -> str:
    who = ask.entity()
    seen, known = (f"SELECT {who} AS who, count(*) AS times {ask.rows()} GROUP BY 1" for _ in range(2))
    columns = "count(*) AS seen, count(known.who) AS known, sum(seen.times) AS times"
    return f"SELECT {columns} FROM ({seen}) seen LEFT JOIN ({known}) known ON known.who = seen.who"


# How often each form is asked.
FORMS = {
    totals: 8, breakdown: 25, crosstab: 8, trend: 10, leaders: 12, extremes: 8,
    podiums: 5, latest: 4, regulars: 4, audit: 8, above_average: 4, overlap: 4,
    comparison: 4, returning: 3,
}  # fmt: skip
