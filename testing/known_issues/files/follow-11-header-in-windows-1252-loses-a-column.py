"""With `--ignore-extra-columns`, a header in Windows-1252 leaves a column null in every row.

Promises P125 and P166 (docs/guides/files.md): a value is read as its writer meant it, or refused with the cause, and "A
field fills the column that has its exact name."

Steps: a CSV file as a German Excel saves it has the columns id, größe and notiz, and only ASCII in its rows. The table
lacks notiz, so the file is loaded with `--ignore-extra-columns`. With CONTROL=1 the file is in UTF-8.

Expected: it is refused for not being UTF-8, as it is if a value has such a letter.
Seen: `load` exits with 0, and `größe` is null. The file then counts as loaded.

Cause (read): `read_header` in crates/codec/src/decode/csv.rs decodes names with replacement characters, so this one
counts as extra.
"""

from followkit import CONTROL, load, write
from rig import SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, 'CREATE TABLE pakete (id int, "größe" int)')
path = write(SCRATCH + "/pakete.csv", "id,größe,notiz\n1,5,a\n2,7,b\n".encode("utf-8" if CONTROL else "cp1252"))
said = load(A, "pakete", path, "--ignore-extra-columns")
stored = must(A, "SELECT * FROM pakete ORDER BY 1")["rows"]
verdict(stored not in ([], [[1, 5], [2, 7]]), f"the table has {stored}; load said {said}")
