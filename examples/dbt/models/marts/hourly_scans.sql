{{ config(emit_final=true) }}
select hub_id, window_start as hour, count(*) as scans
from tumble({{ ref('scans') }}, scanned_at, '1 hour')
group by hub_id, window_start, window_end
