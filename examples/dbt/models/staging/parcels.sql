-- The source creates the tables that this reads, so it must run first.
-- depends_on: {{ ref('erp') }}
select parcel_id, hub_id, kind, scanned_at, route_id, service, weight_g, promised_at, region
from {{ ref('latest_scans') }}
join {{ source('erp', 'manifests') }} using (parcel_id)
join {{ source('erp', 'routes') }} using (route_id)
