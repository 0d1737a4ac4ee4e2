"""A CSV field with text after its closing quote is stored garbled, so Spark's CSV loses its quotes in silence.

Promise: P125, "A value in a file, batch or record is read as its writer meant it, or refused with the cause".

Steps: load CSV whose quotes within a field are written as \\" (which Spark writes by default, as do MySQL's INTO
OUTFILE and R's write.table), or are not escaped at all. With CONTROL=1 they are doubled, as in RFC 4180.

Expected: the values `marked "fragile" twice` and `{"dock":"B"}`, or a refusal of those rows.
Seen: exit status 0, and the values `marked \\fragile\\" twice"`, `{\\dock\\":\\"B\\"}"` and `marked fragile" twice"`.
No reader means those, and COPY gives others again. The same holds over HTTP.

Cause: csv_core goes on in an unquoted state after a closing quote. `CsvField::text` in crates/codec/src/decode/csv.rs
refuses a quoted field only if its number of quotes is odd, and quotes within a text mostly come in pairs.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE notes (id int, note text)")
meant = {1: 'marked "fragile" twice', 2: '{"dock":"B"}', 3: 'marked "fragile" twice'}
quotes = {1: '""', 2: '""', 3: '""'} if os.environ.get("CONTROL") else {1: '\\"', 2: '\\"', 3: '"'}
for id, note in meant.items():
    quoted = note.replace('"', quotes[id])
    line = f'{id},"{quoted}"\n'
    say(line.strip(), load(A, "notes", write(f"{SCRATCH}/{id}.csv", "id,note\n" + line)))
stored = dict(must(A, "SELECT id, note FROM notes")["rows"])
wrong = {id: note for id, note in stored.items() if note != meant[id]}
verdict(
    wrong,
    "stored without an error: " + "   ".join(wrong.values())
    if wrong
    else f"{len(stored)} rows are as meant, and the others were refused",
)
