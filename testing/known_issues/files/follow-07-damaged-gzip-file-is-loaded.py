"""The rows of a damaged gzip file are loaded before its checksum is seen, and the sound file is then loaded on top of
them.

Promises P125 and P17 (docs/guides/files.md): a value is read as its writer meant it, or refused; and after a stop, "run
the command again: it resumes, and loads no row twice".

Steps: a gzip file of 70,000 rows has one bit flipped near its start, which still inflates to well-formed rows. `load`
fails with "the first 60,000 rows are loaded, but the rest ... cannot be read". The user fetches the file again, and
loads it. With LATE=1 the bit is beyond the first 20,000 rows. With CONTROL=1 the first copy is cut short instead.

Expected: the table ends with the file's 70,000 rows, or `load` says that the rows which it has loaded cannot be
trusted.
Seen: the message blames only the rest. The second load exits with 0, and the table has 130,000 rows, some with wrong
values. With LATE=1 the sound file is refused, and the wrong values stay.

Cause (read): the loop in crates/client/src/load/mod.rs sends each batch as it is inflated, and reports a wrong checksum
like any failed read. `FileNamer::choose` hashes the first batch, so the sound file counts as another file.
"""

import os
import random
import zlib

from followkit import CONTROL, load, write
from rig import SCRATCH, Serve, must, say, verdict

random.seed(1)
weights = [random.randrange(1000) for _ in range(70_000)]
text = ("id,kg\n" + "".join(f"{id},{kg}\n" for id, kg in enumerate(weights))).encode()
sound = zlib.compress(text, 6, 31)


def damaged():
    """The file with the first flipped bit that leaves its rows well formed."""
    for at in range(len(sound) // (2 if os.environ.get("LATE") else 100), len(sound)):
        copy = bytearray(sound)
        copy[at] ^= 1
        try:
            lines = zlib.decompressobj(-15).decompress(copy[10:]).split(b"\n")[1:-1]
        except zlib.error:
            continue
        if lines != text.split(b"\n")[1:-1] and all(
            [0 < len(it) < 9 and it.isdigit() for it in line.split(b",")] == [True] * 2 for line in lines
        ):
            return copy


A = Serve().addr
path = SCRATCH + "/parcels.csv.gz"
must(A, "CREATE TABLE parcels (id int, kg int)")
first = load(A, "parcels", write(path, sound[:-5000] if CONTROL else damaged()))
say(first)
assert first[0] != 0
second = load(A, "parcels", write(path, sound))
say(second)
held = must(A, "SELECT count(*), sum(kg)::int FROM parcels")["rows"][0]
is_vouched_for = "rows are loaded, but the rest" in first[1]
verdict(
    held != [70_000, sum(weights)] and is_vouched_for,
    f"the file has 70000 rows that total {sum(weights)}; the table has {held[0]} that total {held[1]}; the second load said {second}",
)
