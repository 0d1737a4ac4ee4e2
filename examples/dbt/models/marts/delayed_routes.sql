select route_id, count(*) as late_parcels, min(promised_at) as oldest_promise
from {{ ref('parcels') }}
where scanned_at > promised_at and kind <> 'delivered'
group by route_id
order by late_parcels desc, route_id
limit 50
