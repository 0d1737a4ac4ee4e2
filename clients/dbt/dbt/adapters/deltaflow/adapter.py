"""What the materializations need that a macro cannot do: trying a statement out, and waiting."""

import time

from dbt.adapters.base import ConstraintSupport, available
from dbt.adapters.deltaflow.connections import DeltaFlowConnectionManager
from dbt.adapters.deltaflow.relation import DeltaFlowRelation
from dbt.adapters.postgres import PostgresAdapter
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import DbtRuntimeError
from psycopg2.errors import DependentObjectsStillExist

# A connector retries by itself, and reports a failure that it may yet get over, such as the loss of its gateway.
MAX_FAILING_SECONDS = 20
POLL_SECONDS = 0.25


class DeltaFlowAdapter(PostgresAdapter):
    ConnectionManager = DeltaFlowConnectionManager
    Relation = DeltaFlowRelation

    # A view has no constraints. A contract's names and types are still checked.
    CONSTRAINT_SUPPORT = dict.fromkeys(ConstraintType, ConstraintSupport.NOT_SUPPORTED)

    @available.parse_list
    def rows_after(self, script, query):
        """Gives the rows that `query` would have after `script`, or None if views that depend on something forbid it.

        Nothing changes, and nothing is computed, because a definition takes effect only when its transaction commits.
        """
        connection = self.connections.get_thread_connection()
        with self.connections.exception_handler(script), connection.handle.cursor() as cursor:
            cursor.execute("BEGIN; SAVEPOINT trial")
            try:
                if script:
                    cursor.execute(script)
                cursor.execute(query)
                names = [column.name for column in cursor.description]
                rows = [dict(zip(names, row)) for row in cursor]
            except DependentObjectsStillExist:
                rows = None
            cursor.execute("ROLLBACK TO SAVEPOINT trial; RELEASE SAVEPOINT trial")
        return rows

    @available.parse_none
    def wait_for_connector(self, kind, name):
        """Waits until a source or a sink is running or paused. For a PostgreSQL source, that is after its snapshot."""
        failing_since = None
        while True:
            _, connectors = self.execute(f"SHOW {kind}s", fetch=True)
            [connector] = [row for row in connectors if row["name"] == name]
            if connector["status"] in ("running", "paused"):
                return
            failing_since = (failing_since or time.monotonic()) if connector["error"] else None
            if failing_since and time.monotonic() - failing_since > MAX_FAILING_SECONDS:
                raise DbtRuntimeError(f'The {kind} "{name}" exists, but is failing: {connector["error"]}')
            time.sleep(POLL_SECONDS)
