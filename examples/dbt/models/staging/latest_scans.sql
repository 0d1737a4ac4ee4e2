select distinct on (parcel_id) parcel_id, hub_id, kind, scanned_at
from {{ ref('scans') }}
order by parcel_id, scanned_at desc, device_id desc
