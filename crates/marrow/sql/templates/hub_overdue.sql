SELECT parcel_id, route_id, service, promised_at
  FROM parcels WHERE hub_id = {hub} AND promised_at < now() AND kind <> 'delivered'
