# A purge does not reach rows that have left a sink's view

**How it shows.** A scan expires, and its status stays in the sink's table. A purge of that parcel's scans leaves the status there, and gives a notice. So does a purge while the view is suspended, or a `PURGE REBUILD` that gets no answer from the workers.

**Cause.** The purge finds its keys by asking which rows the view would lose. Nothing records where the table's other rows came from.

**It is open.** Purge the sink's table too. The condition could be [translated to its columns](../sinks-into-tables.md) where the view passes them on.
