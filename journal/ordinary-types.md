# The types and defaults of an ordinary schema

**Problem.** A table definition from a real PostgreSQL was seldom accepted. It had a `uuid`, a `timestamp(3)`, an enum, an array or a
`DEFAULT`, and it lived in a schema. Tools such as dbt also rename what they build, and empty it.

**Types.** No new type has a layout of its own. Each is stored as an integer or as a text that sorts as the type does, so the
dataflow, the checkpoints and the exchange did not change. A type is then a matter of parsing, printing and typing, which the
expression oracle compares with PostgreSQL for every function and every pair of types.

An enum was the one real choice.

| option | what speaks against it |
| --- | --- |
| Store the label | It sorts alphabetically, so `ORDER BY`, `min` and `<` would each need the definition. |
| Store the position | Everything that prints a row would need the definition, and `ADD VALUE ... BEFORE` would renumber stored rows. |
| Store a rank with gaps, and then the label | A value is five bytes longer than its label. |

We chose the last. A value sorts and prints by itself, and a new label takes a rank between its neighbours.

**Defaults.** A replica must compute the same views from the same log, so nothing volatile may run after it. The gateway therefore
computes defaults and checks constraints as it accepts a row, and the log holds only values. `gen_random_uuid()` is an ordinary
function of a hidden column of random bytes, which the gateway supplies. A query has no such column, so a view cannot call it.

Sequences are refused. Gateways would have to agree on a counter before they could accept a row, and they agree on nothing else before
the log does. `UNIQUE` and foreign keys are refused because a batch is accepted without reading the table.

**`TRUNCATE`** gives the table a new identity, and builds the views that read it again. Deleting each row would have been limited by the
size of a transaction. The price is that those views lose their history.

**Not measured.** Defaults are computed only for columns that a writer leaves out, and we did not time that path.
