# UNION drops a row that equals an earlier one, although it has more decimals, and so the cycle ends.
CREATE TABLE rates (origin text, target text, factor numeric);
INSERT INTO rates VALUES ('crate', 'box', 4.0), ('box', 'crate', 0.25);
CREATE MATERIALIZED VIEW worth AS WITH RECURSIVE worth (unit, amount) AS (
  SELECT 'crate'::text, 1::numeric UNION SELECT target, amount * factor FROM worth JOIN rates ON origin = unit
) SELECT * FROM worth
---
09:00 worth +1 (box, 4.0)
09:00 worth +1 (crate, 1)

# The row that is kept is the one with the shortest path, and it keeps its decimals.
INSERT INTO rates VALUES ('crate', 'bag', 2.000), ('bag', 'box', 2.000), ('box', 'cup', 1.5)
---
09:00 worth +1 (bag, 2.000)
09:00 worth +1 (cup, 6.00)

DELETE FROM rates WHERE factor = 4
---
09:00 worth -1 (box, 4.0)
09:00 worth -1 (cup, 6.00)
09:00 worth +1 (box, 4.000000)
09:00 worth +1 (cup, 6.0000000)

INSERT INTO rates VALUES ('crate', 'box', 4.00), ('crate', 'box', 4)
---
09:00 worth -1 (box, 4.000000)
09:00 worth -1 (cup, 6.0000000)
09:00 worth +1 (box, 4)
09:00 worth +1 (cup, 6.0)

DELETE FROM rates WHERE origin = 'crate'
---
09:00 worth -1 (bag, 2.000)
09:00 worth -1 (box, 4)
09:00 worth -1 (cup, 6.0)
