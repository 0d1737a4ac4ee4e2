"""Sends batches that are applied exactly once, however often they have to be resent."""

import os
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import quote, urlencode

from .client import Client, Failure
from .hedging import HedgeBudget
from .numbering import Numbering
from .values import to_json

ARROW = "application/vnd.apache.arrow.stream"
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
    #: How many of the accepted rows were already older than the table's retention. No view shows them.
    expired: int = 0


class PartlyApplied(Failure):
    """A frame's first `rows_done` rows were sent in the batches of `receipts`, and then a batch met the `failure`.

    If the failure `is_in_doubt`, the next `rows_in_doubt` rows may have been applied too. No later row was sent.
    """

    def __init__(self, receipts: list[Receipt], rows_done: int, batch_rows: int, failure: Failure) -> None:
        fate = "may or may not have been applied" if failure.is_in_doubt else "was refused"
        message = (
            f"the frame's first {rows_done} rows were applied, but for any that `receipts` list as refused. The batch of the "
            f"next {batch_rows} {fate}, and no later row was sent. Counting from that batch's first row: {failure}"
        )
        rows = _moved(failure.problem.get("rows", []), rows_done)
        super().__init__({"code": "partly_applied", "message": message, "rows": rows}, status=207)
        self.is_in_doubt = failure.is_in_doubt
        self.receipts = receipts
        self.rows_done = rows_done
        self.rows_in_doubt = batch_rows if failure.is_in_doubt else 0
        self.failure = failure


class Producer:
    """Numbers its batches, so that the engine can recognise a resend.

    By default a producer has a new name, and another in each process that is forked. To carry on after a restart of your
    program, give the same `name` and the `next_sequence` of the first batch that had not been acknowledged, and send the
    same batches again. A producer that was given its name works only in the process that made it.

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
        self._is_named = bool(name)
        self._numberings = {os.getpid(): Numbering(name, client.token, next_sequence)}
        self._client = client
        self._options = {option: value for option, value in [("date_order", date_order), ("epoch_unit", epoch_unit)] if value}
        self._hedges = HedgeBudget()

    @property
    def name(self) -> str:
        """The name under which this process sends."""
        return self._numbering().name

    @property
    def next_sequence(self) -> int:
        """The sequence that this process gives to its next batch."""
        return self._numbering().next_sequence

    @next_sequence.setter
    def next_sequence(self, sequence: int) -> None:
        self._numbering().next_sequence = sequence

    def insert(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Inserts up to 100,000 rows at one stamp. In a table with a key, each replaces the row that has its key."""
        return self._send(table, {}, "application/x-ndjson", _lines(rows))

    def delete(self, table: str, rows: Iterable[Mapping[str, Any]]) -> Receipt:
        """Deletes rows, each given by its key or, in a table without one, by all its columns."""
        return self._send(table, {"op": "delete"}, "application/x-ndjson", _lines(rows))

    def insert_frame(self, table: str, frame: Any) -> list[Receipt]:
        """Inserts a data frame of pandas, Polars or Arrow, in as many batches as it takes. It needs `pyarrow`.

        An index of pandas is sent too, if it is named for a column of the table that the frame lacks.
        Refused rows are numbered as in the frame. If a batch fails that is not the first, this raises `PartlyApplied`.
        """
        import pyarrow

        rows = self._as_arrow(table, frame)
        receipts: list[Receipt] = []
        untimely: list[Failure] = []
        rows_done = 0
        unsent = list(_batches(rows))[::-1]
        while unsent:
            batch = unsent.pop()
            identity = self._numbering().take()
            body = pyarrow.BufferOutputStream()
            with pyarrow.ipc.new_stream(body, batch.schema) as writer:
                writer.write_table(batch)
            try:
                receipt = self._send(table, {}, ARROW, body.getvalue().to_pybytes(), identity)
            except Failure as failure:
                if len(batch) > 1 and self._gives_way_to_halves(table, identity, failure):
                    unsent += [batch[len(batch) // 2 :], batch[: len(batch) // 2]]
                    continue
                if failure.code in ("too_late", "too_early") and not failure.is_in_doubt:
                    # As within one batch, untimely rows keep no others out.
                    untimely.append(failure)
                    receipt = Receipt(receipts[-1].time if receipts else 0, 0, failure.problem["rows"], duplicate=False)
                elif receipts:
                    raise PartlyApplied(receipts, rows_done, len(batch), failure) from failure
                else:
                    raise
            receipts.append(replace(receipt, refused=_moved(receipt.refused, rows_done)))
            rows_done += len(batch)
        if untimely and len(untimely) == len(receipts):
            refused = [row for receipt in receipts for row in receipt.refused]
            message = f"all {len(refused)} rows were refused, of which the first is row 0: {refused[0]['message']}"
            raise Failure({**untimely[0].problem, "message": message, "rows": refused}, untimely[0].status)
        return receipts

    def _as_arrow(self, table: str, frame: Any) -> Any:
        import pyarrow

        if type(frame).__module__.startswith("pandas"):
            rows = pyarrow.Table.from_pandas(frame, preserve_index=False)
            indexes = {name: frame.index.get_level_values(level) for level, name in enumerate(frame.index.names)}
        else:
            rows = pyarrow.table(frame)
            # A table that was made from a frame of pandas has an evenly spaced index only in its metadata.
            ranges = [it for it in (rows.schema.pandas_metadata or {}).get("index_columns", []) if isinstance(it, dict)]
            indexes = {it["name"]: range(it["start"], it["stop"], it["step"]) for it in ranges}
        given = {_folded(name) for name in rows.column_names}
        indexes = {name: values for name, values in indexes.items() if isinstance(name, str) and _folded(name) not in given}
        if not indexes:
            return rows
        items = self._client.retry("/v1/catalog", None, {}, GIVE_UP_AFTER_S)["items"]
        columns = {_folded(column["name"]) for item in items if item["name"] == table for column in item["columns"]}
        wanted = {name: values for name, values in indexes.items() if _folded(name) in columns}
        for name, values in wanted.items():
            # Arrow keeps the metadata of a table that is sorted or filtered, so it may be of other rows.
            if isinstance(values, range):
                raise ValueError(f"the index {name} is not a column of this Arrow table; make the table with preserve_index=True")
        return pyarrow.table([*rows.columns, *map(pyarrow.array, wanted.values())], names=[*rows.column_names, *wanted])

    def _gives_way_to_halves(self, table: str, identity: dict[str, str], failure: Failure) -> bool:
        """Whether a batch is too large for this gateway, or was for that of an earlier run, and can never be applied whole.

        A mark uses up its sequence. A run that sends the frame again finds that mark, and so divides the batch alike.
        """
        if failure.code not in ("too_large", "sequence_conflict"):
            return False
        try:
            _receipt(self._client.retry(f"{_path(table)}?op=mark", b"", {"Content-Type": ARROW, **identity}, GIVE_UP_AFTER_S))
        except Failure:
            return False
        return True

    def _numbering(self) -> Numbering:
        """This process's numbering. If two processes shared one, each batch of one would pass for a resend of the other's."""
        if numbering := self._numberings.get(os.getpid()):
            return numbering
        if self._is_named:
            raise RuntimeError("a named producer cannot be used after a fork. Make it in the process that sends")
        return self._numberings.setdefault(os.getpid(), Numbering(None, self._client.token, 1))

    def _send(self, table: str, options: dict[str, str], content_type: str, body: bytes, identity: dict[str, str] | None = None) -> Receipt:
        headers = {"Content-Type": content_type, **(identity or self._numbering().take())}
        path = _path(table)
        batch_path = f"{path}?{urlencode(self._options | options)}".removesuffix("?")
        try:
            return self._offer(batch_path, body, headers)
        except Failure as failure:
            if not failure.is_in_doubt or failure.is_retryable or failure.code == "already_applied":
                raise
            refusal = failure
        if self._is_named:
            # Its program may start again at this sequence, which must therefore stay free.
            message = f"an earlier attempt got no answer and may yet be applied, although a later one was refused: {refusal}"
            raise Failure({"code": "no_answer", "message": message}) from refusal
        # An earlier copy may still be on its way, and may find the table changed. The refusal is final once the sequence is used.
        try:
            _receipt(self._client.retry(f"{path}?op=mark", b"", headers, GIVE_UP_AFTER_S))
        except Failure as failure:
            if failure.status != 409:
                raise refusal from failure
            if refusal.code != "sequence_conflict":
                return self._recall(batch_path, body, headers)
        refusal.is_in_doubt = False
        raise refusal

    def _recall(self, path: str, body: bytes, headers: dict[str, str]) -> Receipt:
        """Asks for the receipt of a batch whose sequence has been used, most likely by an earlier copy of it."""
        try:
            return self._offer(path, body, headers)
        except Failure as failure:
            failure.is_in_doubt = True
            raise

    def _offer(self, path: str, body: bytes, headers: dict[str, str]) -> Receipt:
        began = time.monotonic()
        hedge_after_s = self._hedges.hedge_after_s() if len(self._client.urls) > 1 else None
        try:
            return _receipt(self._client.retry(path, body, headers, GIVE_UP_AFTER_S, hedge_after_s))
        except Failure as failure:
            # The engine no longer knows which rows had this sequence. They were these only if no others can have had it.
            if failure.code != "already_applied" or self._is_named or not failure.was_resent:
                raise
            head = self._client.retry("/v1/head", None, {}, GIVE_UP_AFTER_S)
            return Receipt(head["time"], accepted=0, refused=[], duplicate=True, is_forgotten=True)
        finally:
            self._hedges.note_answer(began, hedge_after_s)


def _path(table: str) -> str:
    return f"/v1/tables/{quote(table, safe='')}/rows"


def _folded(name: str) -> str:
    """What is left of a name without its case, underscores, hyphens and spaces, by which it may differ from its column's."""
    return "".join(letter for letter in name.lower() if letter not in "_- ")


def _receipt(answer: Any) -> Receipt:
    try:
        return Receipt(answer["time"], answer["accepted"], answer["refused"], answer["duplicate"], expired=answer.get("expired", 0))
    except (KeyError, TypeError):
        raise Failure({"code": "no_answer", "message": "the answer is not a receipt. Check that the URL is a gateway's"}) from None


def _moved(refused: Iterable[Mapping[str, Any]], first_row: int) -> list[dict[str, Any]]:
    return [{**refusal, "row": first_row + refusal["row"]} for refusal in refused]


def _lines(rows: Iterable[Mapping[str, Any]]) -> bytes:
    return "\n".join(to_json(dict(row)) for row in rows).encode()


def _batches(rows: Any) -> Iterator[Any]:
    """Halves an Arrow table until each part fits in a batch."""
    if len(rows) > MAX_BATCH_ROWS or (rows.nbytes > MAX_BATCH_BYTES and len(rows) > 1):
        yield from _batches(rows[: len(rows) // 2])
        yield from _batches(rows[len(rows) // 2 :])
    elif len(rows) > 0:
        yield rows
