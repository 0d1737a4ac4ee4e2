"""Sends batches that are applied exactly once, however often they have to be resent."""

import re
import threading
import time
import uuid
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, urlencode

from .client import Client, Failure, to_json
from .hedging import HedgeBudget

# A gateway recalls the answer to each of a producer's latest batches, so resending can go on for this long.
GIVE_UP_AFTER_S = 600
MAX_BATCH_ROWS = 100_000
# A quarter of what a gateway takes, since rows are larger once they are decoded.
MAX_BATCH_BYTES = 16 << 20


@dataclass(frozen=True)
class Receipt:
    """The acknowledgement of a batch. Every answer at the commit time `time` or later includes the batch."""

    time: int
    accepted: int
    #: The rows that were left out, for example because they were too late. Each has its `row`, `code` and `message`.
    refused: list[dict[str, Any]]
    #: Whether an earlier attempt had already been applied.
    duplicate: bool
    #: Whether the engine recalls only that it applied the batch. Then `time` is later than its stamp, and no row is counted.
    is_forgotten: bool = False


class Producer:
    """Numbers its batches, so that the engine can recognise a resend.

    By default a producer has a new name. To carry on after a restart of your program, give the same `name` and the
    `next_sequence` of the first batch that had not been acknowledged, and send the same batches again.

    A date such as `03.01.2027` is refused without a `date_order` of "dmy", "mdy" or "ymd". A number in a timestamp column
    is refused without an `epoch_unit` of "seconds", "milliseconds", "microseconds" or "nanoseconds".
    """

    def __init__(
        self,
        client: Client,
        name: str | None = None,
        next_sequence: int = 1,
        *,
        date_order: str | None = None,
        epoch_unit: str | None = None,
    ) -> None:
        # A token may use only producers whose names begin with its own. The server's own token has no name to give away.
        token = re.fullmatch(r"(.+)~[0-9a-f]{48}", client.token or "")
        self.name = name or f"{token[1] if token else 'producer'}/{uuid.uuid4()}"
        self.next_sequence = next_sequence
        self._client = client
        self._options = {option: value for option, value in [("date_order", date_order), ("epoch_unit", epoch_unit)] if value}
        self._numbering = threading.Lock()
        self._hedges = HedgeBudget()

    def insert(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Inserts up to 100,000 rows at one stamp. In a table with a key, each replaces the row that has its key."""
        return self._send(table, {}, "application/x-ndjson", _lines(rows))

    def delete(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Deletes rows, each given by its key or, in a table without one, by all its columns."""
        return self._send(table, {"op": "delete"}, "application/x-ndjson", _lines(rows))

    def insert_frame(self, table: str, frame: Any) -> list[Receipt]:
        """Inserts a data frame of pandas, Polars or Arrow, in as many batches as it takes. It needs `pyarrow`."""
        import pyarrow

        is_pandas = type(frame).__module__.startswith("pandas")
        rows = pyarrow.Table.from_pandas(frame, preserve_index=False) if is_pandas else pyarrow.table(frame)
        receipts = []
        for batch in _batches(rows):
            body = pyarrow.BufferOutputStream()
            with pyarrow.ipc.new_stream(body, batch.schema) as writer:
                writer.write_table(batch)
            receipts.append(self._send(table, {}, "application/vnd.apache.arrow.stream", body.getvalue().to_pybytes()))
        return receipts

    def _send(self, table: str, options: dict[str, str], content_type: str, body: bytes) -> Receipt:
        with self._numbering:
            sequence = self.next_sequence
            self.next_sequence += 1
        headers = {"Content-Type": content_type, "Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(sequence)}
        path = f"/v1/tables/{quote(table, safe='')}/rows?{urlencode(self._options | options)}".removesuffix("?")
        began = time.monotonic()
        hedge_after_s = self._hedges.hedge_after_s() if len(self._client.urls) > 1 else None
        try:
            answer = self._client.retry(path, body, headers, GIVE_UP_AFTER_S, hedge_after_s)
        except Failure as failure:
            if failure.code != "already_applied":
                raise
            head = self._client.retry("/v1/head", None, {}, GIVE_UP_AFTER_S)
            return Receipt(head["time"], accepted=0, refused=[], duplicate=True, is_forgotten=True)
        finally:
            self._hedges.note_answer(began, hedge_after_s)
        return Receipt(answer["time"], answer["accepted"], answer["refused"], answer["duplicate"])


def _lines(rows: Iterable[Mapping[str, Any]]) -> bytes:
    return "\n".join(to_json(dict(row)) for row in rows).encode()


def _batches(rows: Any) -> Iterator[Any]:
    """Halves an Arrow table until each part fits in a batch."""
    if len(rows) > MAX_BATCH_ROWS or (rows.nbytes > MAX_BATCH_BYTES and len(rows) > 1):
        yield from _batches(rows[: len(rows) // 2])
        yield from _batches(rows[len(rows) // 2 :])
    elif len(rows) > 0:
        yield rows
