name: dbt_deltaflow
version: 0.4.0
config-version: 2
macro-paths: [macros]
