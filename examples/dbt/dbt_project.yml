# Marrow Logistics as a dbt project. docs/guides/dbt.md says how to run it.
name: marrow
version: 1.0.0
config-version: 2
profile: marrow

models:
  marrow:
    +persist_docs: { relation: true, columns: true }
    staging:
      +materialized: view
    marts:
      +materialized: materialized_view
