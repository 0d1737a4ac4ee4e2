select hub, count(*) as parcels
from {{ ref('parcel_status') }}
where kind <> 'delivered'
group by hub
