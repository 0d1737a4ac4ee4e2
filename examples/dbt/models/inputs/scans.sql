{{ config(
  materialized='input_table',
  options={'append_only': true, 'partition_by': 'parcel_id', 'event_time': 'scanned_at', 'lateness': '6 hours', 'retention': '8 hours'},
) }}
parcel_id bigint not null,
device_id int not null,
hub_id int not null,
kind text not null,
scanned_at timestamptz not null
