"""A PostgreSQL source keeps the old text of a `regclass` value after the table that it names has been renamed.

Promise (docs/guides/postgres.md): "all of a source's tables together equal the publication just after one transaction", where a column of such a type "holds its text".

Steps: replicate a row that names a table in a `regclass` column, and rename that table. The other types whose text is the name of an object are alike.

Expected: the source takes a snapshot, or stops and says why.
Seen: the row keeps the old name, and the source is `running`. The stored id has not changed, so the stream says nothing.
"""
from rig import *
from common import *

SETUP = "CREATE TABLE old (); CREATE TABLE t (named regclass); INSERT INTO t VALUES ('old')"
wrong = diverging_cases({"renamed": (SETUP, "TABLE t", ["!ALTER TABLE old RENAME TO new"], "SELECT right(named::text, 3) FROM t")}, 10)
verdict(wrong, wrong)
