name: dbt_deltaflow
version: 0.3.0
config-version: 2
macro-paths: [macros]
