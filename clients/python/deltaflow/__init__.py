"""A client of DeltaFlow: exactly-once producers, and live queries that resume by themselves."""

from .client import Answer, Client, Failure
from .live import LiveQuery
from .producer import PartlyApplied, Producer, Receipt

__all__ = ["Answer", "Client", "Failure", "LiveQuery", "PartlyApplied", "Producer", "Receipt"]
