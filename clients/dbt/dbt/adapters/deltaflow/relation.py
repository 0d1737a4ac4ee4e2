"""How a `ref` or a `source` is written in a model's text."""

from dataclasses import dataclass

from dbt.adapters.postgres.relation import PostgresRelation


@dataclass(frozen=True, eq=False, repr=False)
class DeltaFlowRelation(PostgresRelation):
    def render_event_time_filtered(self, rendered: str | None = None) -> str:
        """A view keeps its text, so the bounds of one microbatch would hide all other rows from it for good."""
        return rendered or self.render()
