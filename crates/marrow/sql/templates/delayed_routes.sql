SELECT route_id, count(*) AS late_parcels, min(promised_at) AS oldest_promise
  FROM parcels WHERE scanned_at > promised_at AND kind <> 'delivered'{narrowed}
  GROUP BY route_id ORDER BY late_parcels DESC, route_id LIMIT 50
