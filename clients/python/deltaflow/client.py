"""Sends requests to one of an engine's gateways, and moves on to the next when that one fails."""

import json
import os
import random
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

from .values import from_json, to_json

FIRST_PAUSE_S = 0.05
LONGEST_PAUSE_S = 2.0
FIRST_TIMEOUT_S = 5.0


class Failure(Exception):
    """A request that was refused, or that got no answer. Then `status` is zero."""

    def __init__(self, problem: Mapping[str, Any], status: int = 0) -> None:
        super().__init__(". ".join(problem[part] for part in ("message", "hint") if part in problem))
        self.code: str = problem["code"]
        self.problem = problem
        self.status = status
        #: Whether the request may have been applied, or may yet be. Otherwise it has been refused for good.
        self.is_in_doubt = status in (0, 429) or status >= 500 or self.code == "already_applied"
        #: Whether an earlier attempt at the request got no definite answer.
        self.was_resent = False

    @property
    def is_retryable(self) -> bool:
        """Whether a retry, perhaps at another gateway, might succeed."""
        return self.status in (0, 429, 502, 503, 504)


@dataclass(frozen=True)
class Answer:
    """The result of a query, as of the commit time `time`, which is in milliseconds since the Unix epoch."""

    time: int
    columns: list[str]
    rows: list[list[Any]]
    notices: list[str] = field(default_factory=list, compare=False, repr=False)
    """The warnings, such as that a source of the rows is failing."""


class Client:
    """A client of one engine, given the URL of each gateway. Threads may share it."""

    def __init__(self, urls: str | Sequence[str], token: str | None = None, tls: ssl.SSLContext | None = None) -> None:
        self.urls = [urls] if isinstance(urls, str) else list(urls)
        self.token = token
        self.url = random.choice(self.urls)
        self._tls = tls
        self._kept = threading.local()

    def sql(self, script: str, timeout_s: float | None = None) -> Answer:
        """Runs a script, and returns the result of its last statement. It is never retried, since it may not be safe to."""
        answer = self._exchange(self.connect(self.url), self.url, "/v1/sql", script.encode(), {}, timeout_s)
        notices = [notice["message"] for notice in answer.get("notices", [])]
        return Answer(answer["time"], [column["name"] for column in answer["columns"]], answer["rows"], notices)

    def sign_token(self, query: str, parameters: Sequence[Any] = (), expires_in_seconds: int = 300) -> str:
        """Makes a token with which a web page can subscribe to `query` with these values, and do nothing else."""
        body = to_json({"query": query, "parameters": list(parameters), "expires_in_seconds": expires_in_seconds})
        return str(self.retry("/v1/signed-tokens", body.encode(), {}, give_up_after_s=30)["token"])

    def retry(
        self, path: str, body: bytes | None, headers: Mapping[str, str], give_up_after_s: float, hedge_after_s: float | None = None
    ) -> Any:
        """Sends a request that is safe to repeat, until a gateway gives a definite answer or the time is up.

        The first gateway is left after a silence of `hedge_after_s`, if that is given.
        """
        began = time.monotonic()
        failures = 0
        while True:
            url = self.url
            # A forked process must not share its parent's connection, or each could read the other's answers.
            if getattr(self._kept, "key", None) != (url, os.getpid()):
                self._kept.key = (url, os.getpid())
                self._kept.connection = self.connect(url)
            try:
                # The timeout grows, since a gateway that is only slow gets slower if requests are repeated.
                timeout_s = FIRST_TIMEOUT_S * 2 ** min(failures, 4)
                if failures == 0 and hedge_after_s is not None:
                    timeout_s = min(timeout_s, hedge_after_s)
                return self._exchange(self._kept.connection, url, path, body, headers, timeout_s)
            except Failure as failure:
                failure.was_resent = failures > 0
                failure.is_in_doubt |= failure.was_resent
                if not failure.is_retryable or time.monotonic() - began > give_up_after_s:
                    raise
            time.sleep(pause_s(failures))
            failures += 1

    def connect(self, url: str) -> HTTPConnection:
        """Returns a connection to a gateway, which is made at its first request."""
        parts = urlsplit(url)
        return HTTPSConnection(parts.netloc, context=self._tls) if parts.scheme == "https" else HTTPConnection(parts.netloc)

    def request(
        self, connection: HTTPConnection, path: str, body: bytes | None, headers: Mapping[str, str], timeout_s: float | None
    ) -> HTTPResponse:
        """Sends one request, and raises a `Failure` if it is refused. A request with a body is a POST."""
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        authorization = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        connection.request("GET" if body is None else "POST", path, body, {**headers, **authorization})
        response = connection.getresponse()
        if response.status < 300:
            return response
        text = response.read()
        if not text and response.getheader("Content-Length") is None:
            raise HTTPException(f"the answer ended within its headers, after the status {response.status}")
        # The response of a proxy may not be JSON.
        is_ours = response.getheader("Content-Type") == "application/json"
        raise Failure(json.loads(text)["error"] if is_ours else {"code": "http_error", "message": response.reason}, response.status)

    def leave(self, url: str) -> None:
        """Fails over from `url` to the next gateway, unless another request has done so already."""
        if url == self.url:
            self.url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]

    def _exchange(
        self,
        connection: HTTPConnection,
        url: str,
        path: str,
        body: bytes | None,
        headers: Mapping[str, str],
        timeout_s: float | None,
    ) -> Any:
        try:
            return from_json(self.request(connection, path, body, headers, timeout_s).read())
        # An answer that is cut off within its headers looks like a whole one with an empty body.
        except (OSError, HTTPException, json.JSONDecodeError, Failure) as error:
            connection.close()
            failure = as_failure(error)
            if failure.is_retryable:
                self.leave(url)
            raise failure


def as_failure(error: Exception) -> Failure:
    """Returns `error` itself, or for a broken connection, a failure that is worth retrying."""
    return error if isinstance(error, Failure) else Failure({"code": "no_answer", "message": f"no answer: {error}"})


def pause_s(failures: int) -> float:
    """A pause that grows with each failure, and is partly random, so that many clients do not all come back at once."""
    return min(FIRST_PAUSE_S * (1 << min(failures, 10)), LONGEST_PAUSE_S) * random.uniform(0.5, 1)
