"""Gives each batch of one process the name and the sequence by which the engine recognises a resend."""

import re
import threading
import uuid


class Numbering:
    """A producer's name, which is new unless it is given, and its next sequence. Threads may share it."""

    def __init__(self, name: str | None, token: str | None, next_sequence: int) -> None:
        # A token may use only producers whose names begin with its own. The server's own token has no name.
        owner = re.fullmatch(r"(.+)~[0-9a-f]{48}", token or "")
        self.name = name or f"{owner[1] if owner else 'producer'}/{uuid.uuid4()}"
        self.next_sequence = next_sequence
        self._lock = threading.Lock()

    def take(self) -> dict[str, str]:
        """Returns the headers that identify the next batch."""
        with self._lock:
            sequence = self.next_sequence
            self.next_sequence += 1
        return {"Deltaflow-Producer": self.name, "Deltaflow-Sequence": str(sequence)}
