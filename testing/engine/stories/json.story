CREATE TABLE events (id int PRIMARY KEY, body jsonb);
CREATE MATERIALIZED VIEW grams AS
SELECT body #>> '{hub,code}' AS hub, sum((parcel -> 'grams')::int), round(stddev((parcel ->> 'grams')::float8))
FROM events, jsonb_array_elements(body -> 'parcels') parcel WHERE body @> '{"kind": "load"}' GROUP BY 1
---
ok

INSERT INTO events VALUES
  (1, '{"parcels": [{"grams": 100}, {"grams": 3e2}], "kind": "load", "hub": {"code": "LHR"}}'),
  (2, '{"kind": "ping", "parcels": 0}')
---
09:00 grams +1 (LHR, 400, 141)

INSERT INTO events VALUES (3, '{"kind": load}')
---
ERROR:  invalid input syntax for type jsonb: "{"kind": load}" [invalid_text]

restart
---
ok

SELECT id, key, value, body ? 'hub' AS placed FROM events, jsonb_each(body - 'parcels') ORDER BY value
---
id integer, key text, value jsonb, placed boolean
(1, kind, load, true)
(2, kind, ping, false)
(1, hub, {"code":"LHR"}, true)

# Numbers are equal whatever their scale.
SELECT v, count(*) FROM (VALUES ('[1.0]'::jsonb), ('[1]'), ('[]'), ('{}')) t (v) GROUP BY v ORDER BY v
---
v jsonb, count bigint
([], 1)
([1.0], 2)
({}, 1)

SELECT jsonb_build_object('id', id, 'keys', (SELECT count(k) FROM jsonb_object_keys(body) k), 'in', make_interval(mins => id))
FROM events ORDER BY id
---
jsonb_build_object jsonb
({"id":1,"in":"00:01:00","keys":3})
({"id":2,"in":"00:02:00","keys":2})
