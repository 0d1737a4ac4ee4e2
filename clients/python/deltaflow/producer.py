"""Sends batches that are applied exactly once, however often they have to be resent."""

import re
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from .client import Client, Failure, to_json

ARROW = "application/vnd.apache.arrow.stream"
# A gateway recalls the answer to each of a producer's latest batches, so resending can go on for this long.
GIVE_UP_AFTER_S = 600
MAX_BATCH_ROWS = 100_000
# A quarter of what a gateway takes, since rows are larger once they are decoded.
MAX_BATCH_BYTES = 16 << 20
# A batch that is too large all the same, as for a gateway with little memory, is sent in parts that any gateway takes.
MAX_PART_ROWS = 250
MAX_PART_BYTES = 2 << 20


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
    """

    def __init__(self, client: Client, name: str | None = None, next_sequence: int = 1) -> None:
        # A token may use only producers whose names begin with its own. The server's own token has no name to give away.
        token = re.fullmatch(r"(.+)~[0-9a-f]{48}", client.token or "")
        self.name = name or f"{token[1] if token else 'producer'}/{uuid.uuid4()}"
        self.next_sequence = next_sequence
        self._client = client
        self._numbering = threading.Lock()

    def insert(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Inserts up to 100,000 rows at one stamp. In a table with a key, each replaces the row that has its key."""
        return self._send(table, "", "application/x-ndjson", _lines(rows))

    def delete(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Deletes rows, each given by its key or, in a table without one, by all its columns."""
        return self._send(table, "?op=delete", "application/x-ndjson", _lines(rows))

    def insert_frame(self, table: str, frame: Any) -> list[Receipt]:
        """Inserts a data frame of pandas, Polars or Arrow, in as many batches as it takes. It needs `pyarrow`."""
        import pyarrow

        is_pandas = type(frame).__module__.startswith("pandas")
        rows = pyarrow.Table.from_pandas(frame, preserve_index=False) if is_pandas else pyarrow.table(frame)
        return [receipt for batch in _batches(rows, MAX_BATCH_ROWS, MAX_BATCH_BYTES) for receipt in self._insert_batch(table, batch)]

    def _insert_batch(self, table: str, batch: Any) -> list[Receipt]:
        """Sends an Arrow table as one batch, or in parts if it is too large or an earlier run has found it so.

        The first part that is applied takes the batch's own sequence, so that no later run can apply the whole batch as well.
        The others have a producer of their own, so that later batches have the same sequences whether or not this one was divided.
        """
        sequence = self._take_sequence()
        second_part = sequence * MAX_BATCH_ROWS % (1 << 62)
        try:
            whole = self._send_as(self.name, sequence, table, "", ARROW, _arrow_stream(batch))
            if not (whole.is_forgotten and self._has_applied_part(second_part, table, batch)):
                return [whole]
        except Failure as failure:
            if failure.code not in ("too_large", "sequence_conflict"):
                raise
        parts = list(_batches(_without_dictionaries(batch), MAX_PART_ROWS, MAX_PART_BYTES))
        receipts: list[Receipt] = []
        is_begun = False
        for number, part in enumerate(parts, start=second_part - 1):
            origin = (f"{self.name}-parts", number) if is_begun else (self.name, sequence)
            try:
                receipts.append(self._send_as(*origin, table, "", ARROW, _arrow_stream(part)))
            except Failure as failure:
                # A part conflicts if an earlier run had all its rows refused, and so gave the sequence to a later part.
                is_refused = failure.code in ("too_late", "too_early") or (failure.code == "sequence_conflict" and not is_begun)
                if not is_refused or (part is parts[-1] and not is_begun):
                    raise
                refused = failure.problem.get("rows") or [{"row": row, **failure.problem} for row in range(len(part))]
                receipts.append(Receipt(receipts[-1].time if receipts else 0, accepted=0, refused=refused, duplicate=False))
                continue
            if not is_begun and receipts[-1].is_forgotten and not self._has_applied_part(second_part, table, batch):
                break
            is_begun = True
        return receipts

    def _has_applied_part(self, number: int, table: str, batch: Any) -> bool:
        """Sends no rows under a part's sequence, which applies nothing, and is refused if that sequence has been used."""
        try:
            return self._send_as(f"{self.name}-parts", number, table, "", ARROW, _arrow_stream(batch[:0])).is_forgotten
        except Failure as failure:
            if failure.is_retryable:
                raise
            return failure.code == "sequence_conflict"

    def _take_sequence(self) -> int:
        with self._numbering:
            self.next_sequence += 1
            return self.next_sequence - 1

    def _send(self, table: str, options: str, content_type: str, body: bytes) -> Receipt:
        return self._send_as(self.name, self._take_sequence(), table, options, content_type, body)

    def _send_as(self, name: str, sequence: int, table: str, options: str, content_type: str, body: bytes) -> Receipt:
        headers = {"Content-Type": content_type, "Deltaflow-Producer": name, "Deltaflow-Sequence": str(sequence)}
        try:
            answer = self._client.retry(f"/v1/tables/{quote(table, safe='')}/rows{options}", body, headers, GIVE_UP_AFTER_S)
        except Failure as failure:
            if failure.code != "already_applied":
                raise
            head = self._client.retry("/v1/head", None, {}, GIVE_UP_AFTER_S)
            return Receipt(head["time"], accepted=0, refused=[], duplicate=True, is_forgotten=True)
        return Receipt(answer["time"], answer["accepted"], answer["refused"], answer["duplicate"])


def _lines(rows: Iterable[Mapping[str, Any]]) -> bytes:
    return "\n".join(to_json(dict(row)) for row in rows).encode()


def _batches(rows: Any, max_rows: int, max_bytes: int) -> Iterator[Any]:
    """Halves an Arrow table until each part is within these limits."""
    if len(rows) > max_rows or (rows.nbytes > max_bytes and len(rows) > 1):
        yield from _batches(rows[: len(rows) // 2], max_rows, max_bytes)
        yield from _batches(rows[len(rows) // 2 :], max_rows, max_bytes)
    elif len(rows) > 0:
        yield rows


def _without_dictionaries(rows: Any) -> Any:
    """The same Arrow table with its values written out, since each slice would have a whole dictionary."""
    import pyarrow

    fields = [field.with_type(field.type.value_type) if pyarrow.types.is_dictionary(field.type) else field for field in rows.schema]
    return rows.cast(pyarrow.schema(fields))


def _arrow_stream(rows: Any) -> bytes:
    import pyarrow

    body = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(body, rows.schema) as writer:
        writer.write_table(rows)
    return bytes(body.getvalue().to_pybytes())
