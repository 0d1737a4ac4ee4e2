{{ config(materialized='source', enabled=env_var('KAFKA_BROKERS', '') != '') }}
into {{ ref('scans') }} from kafka (brokers = '{{ env_var("KAFKA_BROKERS", "") }}', topic = 'scans')
