"""polars: reads through connectorx, which is its default, and writes through ADBC."""

import polars
import psycopg
from common import URL

for query in ["SELECT * FROM stock ORDER BY 1", "SELECT * FROM hubs ORDER BY 1", "SELECT * FROM parcels ORDER BY 1"]:
    frame = polars.read_database_uri(query, URL)
    print(frame.schema, frame.rows())
print(polars.read_database_uri("SELECT * FROM hubs", URL, partition_on="hub_id", partition_num=2).sort("hub_id").rows())
polars.DataFrame({"n": [1, 2], "word": ["one", None]}).write_database("words", URL, engine="adbc")
print(polars.read_database_uri("SELECT * FROM words ORDER BY n", URL, engine="adbc").rows())
with psycopg.connect() as connection:
    connection.execute("DROP TABLE words")
