"""Keeps a local copy of a query's answer, and resumes at another gateway when a connection breaks.

Invariant: changes are applied only with the `complete` line that covers them, so the copy is always of one complete
time. What came after the last such line is dropped with its connection, and asked for again.
"""

import math
import threading
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from http.client import HTTPException
from typing import Any
from urllib.parse import urlencode

from .client import Client, Failure, as_failure, pause_s
from .values import from_json, to_json

# A gateway sends a line every second, so one that has been silent for this long is dead or cut off.
SILENCE_S = 3.0
# The first line may have to wait for an index to be built.
OPENING_S = 30.0


class LiveQuery:
    """A query's answer, which a thread keeps up to date through failures until it is closed.

    Iterating over it gives the rows now, and again whenever they have changed. An error that resuming cannot mend,
    such as a revoked token, is raised by whatever waits next.
    """

    def __init__(self, client: Client, query: str, parameters: Sequence[Any] = ()) -> None:
        #: The commit time as of which the answer is right, or `None` until the first answer has come.
        self.complete: int | None = None
        #: How often the whole answer has been fetched: once, and again after each outage that was too long to resume.
        self.openings = 0
        #: Whether a source of the rows is failing or paused, so that the answer may be of any age.
        self.is_stale = False
        #: How many rows the views behind the answer leave out, because they cause errors.
        self.skipped_rows = 0
        self._client = client
        options = {"query": query, "parameters": to_json(list(parameters)), "positions": "true"}
        self._path = "/v1/subscribe?" + urlencode(options)
        self._columns: list[str] = []
        self._rows: Counter[str] = Counter()
        self._errors: Counter[str] = Counter()
        self._changed_at = 0
        self._failure: Exception | None = None
        self._is_closed = False
        self._progress = threading.Condition()
        threading.Thread(target=self._run, name="deltaflow-live-query", daemon=True).start()

    def rows(self, at_least: int = 0, timeout_s: float | None = None) -> list[dict[str, Any]]:
        """Returns the rows, in no particular order, as of the commit time `at_least` or later.

        Pass a receipt's time to read your own write. It raises a `Failure` while some row breaks the query.
        """
        with self._progress:
            if not self._progress.wait_for(lambda: self._failure or (self.complete or -1) >= at_least, timeout_s):
                raise TimeoutError(f"the answer has not reached time {at_least}")
            if self._failure:
                raise self._failure
            if self._errors:
                raise Failure({"code": "broken_query", "message": next(iter(self._errors))}, 409)
            if len(set(self._columns)) < len(self._columns):
                raise ValueError("two columns of the query have the same name; give one another with AS")
            return [dict(zip(self._columns, from_json(row))) for row in self._rows.elements()]

    @property
    def staleness_s(self) -> float:
        """How old the answer may be, by this machine's clock. While all is well it stays under about 1.5 s."""
        return math.inf if self.complete is None or self.is_stale else max(0.0, time.time() - self.complete / 1000)

    def close(self) -> None:
        """Ends the subscription."""
        with self._progress:
            self._is_closed = True
            self._failure = Failure({"code": "closed", "message": "the live query has been closed"}, 409)
            self._progress.notify_all()

    def __enter__(self) -> "LiveQuery":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[list[dict[str, Any]]]:
        seen = 0
        while True:
            with self._progress:
                self._progress.wait_for(lambda: self._failure or self._changed_at > seen)
                if self._is_closed:
                    return
                seen = self._changed_at
                rows = self.rows()
            yield rows

    def _run(self) -> None:
        try:
            self._keep_following()
        except Exception as error:
            with self._progress:
                self._failure = error
                self._progress.notify_all()

    def _keep_following(self) -> None:
        after = None
        failures = 0
        while not self._is_closed:
            url = self._client.url
            try:
                # The timeout grows with each failure, in case this client is the slow one.
                for after in self._follow(url, after, OPENING_S if after is None else SILENCE_S * 2 ** min(failures, 4)):
                    failures = 0
            except (OSError, HTTPException, Failure) as error:
                failure = as_failure(error)
                if failure.code == "history_gone":
                    after = None
                elif not failure.is_retryable:
                    raise
            if not self._is_closed:
                self._client.leave(url)
                time.sleep(pause_s(failures))
                failures += 1

    def _follow(self, url: str, after: str | None, first_timeout_s: float) -> Iterator[str]:
        """Applies what one connection brings, and yields the position of each complete time."""
        connection = self._client.connect(url)
        connection.timeout = first_timeout_s
        try:
            connection.connect()
            socket = connection.sock
            path = self._path if after is None else f"{self._path}&after={after}"
            columns: list[str] = []
            changes: list[dict[str, Any]] = []
            with self._client.request(connection, path, None, {}, first_timeout_s) as response:
                for text in response:
                    if self._is_closed or not text.endswith(b"\n"):
                        return
                    line = from_json(text)
                    if "error" in line:
                        raise Failure(line["error"], 503 if line["error"]["code"] in ("overloaded", "unavailable") else 409)
                    if "columns" in line:
                        columns = [column["name"] for column in line["columns"]]
                    elif "view" in line:
                        changes.append(line)
                    else:
                        self._apply(columns, changes, line, is_opening=after is None)
                        after = line["position"]
                        changes = []
                        socket.settimeout(SILENCE_S)
                        yield line["position"]
        finally:
            connection.close()

    def _apply(self, columns: list[str], lines: list[dict[str, Any]], mark: dict[str, Any], is_opening: bool) -> None:
        complete = mark["complete"]
        with self._progress:
            if is_opening:
                self.openings += 1
                self._rows.clear()
                self._errors.clear()
            for line in lines:
                for diff, row in line["changes"]:
                    _add(self._rows, to_json(row), diff)
                for diff, message in line.get("errors", ()):
                    _add(self._errors, message, diff)
                self._changed_at = complete
            self._columns = columns
            self.complete = complete
            self.is_stale = mark.get("stale", False)
            self.skipped_rows = mark.get("skipped", {}).get("query", 0)
            self._progress.notify_all()


def _add(counts: Counter[str], key: str, diff: int) -> None:
    counts[key] += diff
    if counts[key] == 0:
        del counts[key]
