"""DROP TYPE succeeds although a view casts to that enum.

Promise: P29. With CONTROL=1 the view has no cast. Expected: PostgreSQL's refusal.
"""

from kinkit import CONTROL, compare

VIEW = f"CREATE VIEW v AS SELECT s{'' if CONTROL else '::f'} > 'a' x FROM t"
compare([["CREATE TYPE f AS ENUM ('a'); CREATE TABLE t (s text)", VIEW, "DROP TYPE f"]])
