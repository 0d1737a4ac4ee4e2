"""The TypeScript client hands over some values of a `double precision` column as strings, so adding them up gives
nonsense.

Promises: P200, TypeScript gives as a string a `bigint`, a `numeric` "and any JSON number that JavaScript would round";
P174, each type is printed as the table of values says. A double is never rounded by JavaScript. It is new in 0.3.0.

Steps: 1,000 weights from 100 to 1,100 are stored as `real`, and read as `double precision`, as `avg` or a cast gives
them. The client reads them with `sql`. With CONTROL=1 they are stored as `double precision` with one decimal.

Expected: 1,000 numbers.
Seen: 128 of them are strings, with no pattern that a user could see. `rows.reduce((sum, [kg]) => sum + kg, 0)` is then
a long text.

Cause: where a double lies exactly between two shortest decimals, the engine prints the upper one, and PostgreSQL and
JavaScript print the even one: 562949953421312.25 is 562949953421312.3 here and 562949953421312.2 there. Doubles that
come from a `real` are often such ties. `isRounded` in clients/typescript/src/json.ts sees other digits than JavaScript
would print, and takes the number for one that it would round.
"""

import json
import os

from clientskit import typescript
from rig import SCRATCH, Serve, must, verdict

server = Serve()
A = server.addr
must(
    A,
    f"""CREATE TABLE parcels (kg {"double precision" if os.environ.get("CONTROL") else "real"});
            INSERT INTO parcels SELECT n + 0.1 * (n % 10) FROM generate_series(100, 1099) n""",
)
reader = typescript(
    """
    import { Client } from "./index.js";
    const { rows } = await new Client({ urls: [process.argv[2]] }).sql("SELECT kg::double precision FROM parcels ORDER BY 1");
    console.log(JSON.stringify(rows.flat().filter((kg) => typeof kg !== "number")));
""",
    SCRATCH,
    "http://" + A,
)
strings = json.loads(reader.stdout.readline())
verdict(
    strings,
    f"{len(strings)} of 1,000 doubles came as strings, such as {strings[:3]}"
    if strings
    else "every double came as a number",
)
