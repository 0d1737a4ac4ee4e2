CREATE TABLE hubs (hub_id int NOT NULL, name text NOT NULL, region text NOT NULL, PRIMARY KEY (hub_id))
  WITH (replicated = true);
CREATE TABLE routes (route_id int NOT NULL, origin_hub int NOT NULL, dest_hub int NOT NULL, region text NOT NULL, planned_minutes int NOT NULL, PRIMARY KEY (route_id))
  WITH (replicated = true);
CREATE TABLE manifests (parcel_id bigint NOT NULL, route_id int NOT NULL, customer_id int NOT NULL, service text NOT NULL, weight_g int NOT NULL, created_at timestamptz NOT NULL, promised_at timestamptz NOT NULL, PRIMARY KEY (parcel_id))
  WITH (event_time = 'created_at', earliness = '1 hour', retention = '{manifest_retention} seconds');
CREATE TABLE scans (parcel_id bigint NOT NULL, device_id int NOT NULL, hub_id int NOT NULL, kind text NOT NULL, scanned_at timestamptz NOT NULL)
  WITH (append_only = true, partition_by = 'parcel_id', event_time = 'scanned_at', lateness = '{lateness} seconds', earliness = '1 hour', retention = '{retention} seconds');
