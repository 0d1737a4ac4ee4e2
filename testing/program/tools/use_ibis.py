"""ibis: opens tables and a view, and runs expressions over them."""

import ibis
from common import URL

database = ibis.connect(URL)
print([name for name in database.list_tables() if name != "stock"])
parcels = database.table("parcels")
print(parcels.schema())
print(database.table("stock").order_by("hub_id").to_pyarrow().to_pylist())
joined = parcels.join(database.table("hubs"), "hub_id")
print(joined.group_by("name").aggregate(count=joined.count(), weight=joined.weight.sum()).order_by("name").execute())
