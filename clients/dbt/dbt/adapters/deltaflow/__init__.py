"""The dbt adapter for DeltaFlow. It inherits from PostgreSQL's whatever it does not define."""

from dbt.adapters.base import AdapterPlugin
from dbt.adapters.deltaflow.adapter import DeltaFlowAdapter
from dbt.adapters.deltaflow.connections import DeltaFlowCredentials
from dbt.include import deltaflow

Plugin = AdapterPlugin(
    adapter=DeltaFlowAdapter,
    credentials=DeltaFlowCredentials,
    include_path=deltaflow.PACKAGE_PATH,
    dependencies=["postgres"],
)
