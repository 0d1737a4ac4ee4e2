"""`load` does not check the checksums of Parquet's pages, so a damaged file loads with wrong values.

Promise: P125, "A value in a file, batch or record is read as its writer meant it, or refused with the cause".

Steps: write a Parquet file in Snappy with page checksums, as Spark and other users of parquet-java do by default. Flip
one bit of a value, and load it. With CONTROL=1 no bit is flipped.

Expected: a refusal. pyarrow says "CRC checksum verification failed" when asked to check.
Seen: exit status 0, and a parcel's number that is not the one written.

Cause (read): the crate `parquet` checks pages only with its feature `crc`, which neither Cargo.toml nor
crates/client/Cargo.toml asks for.
"""

import os

import pyarrow
import pyarrow.parquet
from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
file = SCRATCH + "/parcels.parquet"
number = 0x1122334455
must(A, "CREATE TABLE parcels (id bigint)")
pyarrow.parquet.write_table(pyarrow.table({"id": [number]}), file, write_page_checksum=True, write_statistics=False)
if not os.environ.get("CONTROL"):
    content = bytearray(open(file, "rb").read())
    content[content.index(number.to_bytes(5, "little"))] ^= 1
    write(file, bytes(content))
    try:
        pyarrow.parquet.read_table(file, page_checksum_verification=True)
        raise AssertionError("the file has no checksum")
    except OSError as error:
        say("pyarrow:", error)
status, said = load(A, "parcels", file)
stored = must(A, "SELECT id FROM parcels")["rows"]
verdict(
    stored not in ([], [[number]]), f"{number} was written, `load` exited with {status}, and the table has {stored}"
)
