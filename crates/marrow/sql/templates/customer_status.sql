SELECT kind, service, count(*) AS parcels FROM parcels WHERE customer_id = {customer} GROUP BY 1, 2
