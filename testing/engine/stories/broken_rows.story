# A row that breaks a view is data: it is reported beside the good rows, and other views carry on.
CREATE TABLE trips (trip int PRIMARY KEY, van int, km int, hours int);
CREATE MATERIALIZED VIEW speeds_1 AS SELECT trip, km / hours AS speed FROM trips WHERE van = 1;
CREATE MATERIALIZED VIEW speeds_2 AS SELECT trip, km / hours AS speed FROM trips WHERE van = 2;
CREATE MATERIALIZED VIEW guarded AS SELECT trip FROM trips WHERE hours <> 0 AND km / hours > 50;
CREATE MATERIALIZED VIEW fastest_1 AS SELECT max(speed) FROM speeds_1
---
09:00 fastest_1 +1 (null)

INSERT INTO trips VALUES (1, 1, 120, 2), (2, 1, 10, 0), (3, 2, 90, 3)
---
09:00 fastest_1 -1 (null)
09:00 fastest_1 +1 (60)
09:00 fastest_1 +1 error: division by zero
09:00 guarded +1 (1)
09:00 speeds_1 +1 (1, 60)
09:00 speeds_1 +1 error: division by zero
09:00 speeds_2 +1 (3, 30)

SELECT * FROM speeds_1
---
ERROR:  division by zero [division_by_zero]
DETAIL: A row breaks view "speeds_1", so it has no answer at this time.
HINT:   SHOW ERRORS FROM the view lists the row. Delete or replace it, and the view will recover.

SELECT * FROM speeds_2
---
trip integer, speed integer
(3, 30)

# The error is retracted with its row.
INSERT INTO trips VALUES (2, 1, 10, 1)
---
09:00 fastest_1 -1 error: division by zero
09:00 speeds_1 -1 error: division by zero
09:00 speeds_1 +1 (2, 10)

# Nothing wraps around.
SELECT km * 2000000000 FROM trips
---
ERROR:  integer out of range [out_of_range]

SELECT 1 / 0
---
ERROR:  division by zero [division_by_zero]
