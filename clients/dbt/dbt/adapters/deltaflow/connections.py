"""Connections to a gateway, by the PostgreSQL protocol."""

from dataclasses import dataclass

from dbt.adapters.postgres import PostgresConnectionManager, PostgresCredentials


@dataclass
class DeltaFlowCredentials(PostgresCredentials):
    """A profile's settings. They are PostgreSQL's, with defaults for a server on this machine."""

    database: str = "deltaflow"
    schema: str = "public"
    host: str = "localhost"
    user: str = "deltaflow"
    port: int = 7432
    password: str = ""

    @property
    def type(self):
        return "deltaflow"


class DeltaFlowConnectionManager(PostgresConnectionManager):
    TYPE = "deltaflow"

    def cancel(self, connection):
        """Cancels a statement by the protocol's own request. A replacement that is cancelled changes nothing."""
        if not connection.handle.closed:
            connection.handle.cancel()
