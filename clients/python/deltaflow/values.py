"""Writes and reads JSON in which every number keeps its digits."""

import datetime
import enum
import json
import numbers
import re
import uuid
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

# This marks a number that `json` can write only as a string. It is random, so no value begins with it.
MARK = uuid.uuid4().hex
MARKED_NUMBER = re.compile(f'"{MARK}([^"]*)"')


def to_json(value: Any) -> str:
    """Writes JSON in which numbers of any type are numbers. Dates and the like are strings."""
    return MARKED_NUMBER.sub(r"\1", json.dumps(value, default=_plain, allow_nan=False))


def from_json(text: str | bytes) -> Any:
    """Reads JSON. A number that a `float` would round becomes a `Decimal`."""
    return json.loads(text, parse_float=_exact)


def _exact(digits: str) -> float | Decimal:
    nearest = float(digits)
    printed = repr(nearest)
    return nearest if printed == digits or Decimal(printed) == Decimal(digits) else Decimal(digits)


def _plain(value: Any) -> Any:
    """What stands for a value that `json` cannot write."""
    # NumPy has a letter for each kind of value.
    kind = getattr(getattr(value, "dtype", None), "kind", None)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return "\\x" + value.hex()
    if type(value).__name__ in ("NaTType", "NAType") or (kind in ("m", "M") and str(value) == "NaT"):
        return None
    if isinstance(value, datetime.timedelta):
        return f"{value.days} days {value.seconds}.{value.microseconds:06} seconds"
    if hasattr(value, "as_py"):
        return value.as_py()
    # The text of a collection, an enum, a fraction or a plain object only describes its value.
    if not isinstance(value, (Iterable, enum.Enum)):
        if kind == "b":
            return bool(value)
        if kind in ("i", "u", "f") or isinstance(value, Decimal):
            return MARK + str(value) if Decimal(str(value)).is_finite() else str(value)
        if kind == "m" or not (isinstance(value, numbers.Number) or type(value).__str__ is object.__str__):
            return str(value)
    raise TypeError(f"a value of type {type(value).__name__} cannot be sent; convert it to a string, a list or a dict")
