{{ config(indexes=[{'columns': ['parcel_id'], 'type': 'hash'}]) }}
select parcel_id, kind, name as hub, scanned_at, promised_at
from {{ ref('parcels') }} join {{ ref('hubs') }} using (hub_id)
