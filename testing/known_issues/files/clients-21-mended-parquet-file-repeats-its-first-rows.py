"""Mending a late row of a Parquet file, as `load` asks, makes it load the first 20,000 rows a second time.

Promise: P17, "`deltaflow load` may be stopped anywhere and run again without loading a row twice".
docs/guides/files.md: "Fix the row ... and run the command again: it resumes, and loads no row twice", and it
"recognizes a file by its first 20,000 rows". Those rows are not edited here.

Steps: row 25,001 of 30,000 has a misspelt status, and `load` stops with "the first 20,000 rows are loaded. Mend the
file". The row is mended in two ways:
- the column is categorical, and the same writer writes the file again. pandas and Polars showed the same as pyarrow
does here;
- the column is plain text, and DuckDB mends a file that pyarrow wrote with large strings, as pandas 3 does. The other
way round showed the same. With CONTROL=1 the column is plain text and one writer writes both files.

Expected: 30,000 rows, or a refusal to go on.
Seen: "30,000 rows loaded, 0 loaded before", exit status 0, and 50,000 rows in the table.

Cause: `FileNamer::choose` in crates/client/src/load/naming.rs hashes the Arrow encoding of the first batch, which holds
more than its rows' values: the dictionary of the whole row group, the shared buffers of string views, and the Arrow
types that the writer has noted. `detached` in parts.rs removes the first two, but only for parts.
"""

import os

import duckdb
import pyarrow
import pyarrow.parquet
from clientskit import load
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
is_control = bool(os.environ.get("CONTROL"))


def save(file, word, kind):
    statuses = pyarrow.array([word if n == 25_000 else "sorted" for n in range(30_000)], pyarrow.large_string())
    pyarrow.parquet.write_table(
        pyarrow.table(
            {"id": range(30_000), "status": statuses.dictionary_encode() if kind == "categorical" else statuses}
        ),
        file,
    )


seen = {}
for kind in ["plain"] if is_control else ["categorical", "another_writer"]:
    must(A, f"CREATE TABLE {kind} (id int, status text CHECK (status IN ('sorted', 'lost')))")
    file = f"{SCRATCH}/{kind}.parquet"
    save(file, "lsot", kind)
    status, said = load(A, kind, file)
    say(status, said)
    assert status != 0
    if kind == "another_writer":
        duckdb.sql(
            f"COPY (SELECT id, replace(status, 'lsot', 'lost') AS status FROM '{file}') TO '{file}.new' (FORMAT parquet)"
        )
        os.replace(file + ".new", file)
    else:
        save(file, "lost", kind)
    say(load(A, kind, file))
    seen[kind] = tuple(must(A, f"SELECT count(*), count(DISTINCT id) FROM {kind}")["rows"][0])
verdict(
    any(rows != distinct for rows, distinct in seen.values()),
    f"(rows, distinct rows) after the mended file was loaded: {seen}",
)
