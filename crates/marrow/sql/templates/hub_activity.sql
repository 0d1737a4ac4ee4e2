SELECT date_trunc('minute', scanned_at) AS minute, kind, count(*) AS scans
  FROM scans WHERE hub_id = {hub} AND scanned_at + interval '1 hour' > now() GROUP BY 1, 2
