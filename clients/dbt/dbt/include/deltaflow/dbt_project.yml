name: dbt_deltaflow
version: 0.5.0
config-version: 2
macro-paths: [macros]
