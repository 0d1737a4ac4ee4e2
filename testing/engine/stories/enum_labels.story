CREATE TYPE state AS ENUM ('new', 'sent');
CREATE TABLE events (step int, state state, word text);
INSERT INTO events VALUES (1, 'new', 'new'), (2, 'sent', 'sent');
CREATE VIEW parsed AS SELECT step, word::state AS state FROM events;
CREATE VIEW labels AS SELECT enum_range(NULL::state) AS states;
CREATE MATERIALIZED VIEW history AS SELECT array_agg(state ORDER BY step) AS states FROM events;
CREATE MATERIALIZED VIEW finished AS SELECT step FROM parsed WHERE state = enum_last(state)
---
09:00 finished +1 (2)
09:00 history +1 (["new","sent"])

# The views that need a new label get it.
ALTER TYPE state ADD VALUE 'returned'
---
09:00 finished -1 (2)

INSERT INTO events VALUES (3, 'returned', 'returned')
---
09:00 finished +1 (3)
09:00 history -1 (["new","sent"])
09:00 history +1 (["new","sent","returned"])

SELECT * FROM history, labels, finished
---
states state[], states state[], step integer
(["new","sent","returned"], ["new","sent","returned"], 3)

SELECT * FROM parsed ORDER BY step
---
step integer, state state
(1, new)
(2, sent)
(3, returned)
