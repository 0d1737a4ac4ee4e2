CREATE TABLE shops (shop int PRIMARY KEY, city text NOT NULL) WITH (replicated = true);
CREATE TABLE orders (id bigint PRIMARY KEY, shop int NOT NULL, buyer int, price int NOT NULL, due timestamptz NOT NULL);
CREATE TABLE events (id bigint NOT NULL, shop int NOT NULL, kind text NOT NULL, at timestamptz NOT NULL)
  WITH (append_only = true, partition_by = 'id', event_time = 'at', retention = '8 hours');
