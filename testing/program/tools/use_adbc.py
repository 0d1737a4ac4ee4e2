"""ADBC: reads Arrow tables, describes the database, and ingests a table."""

import pyarrow
from adbc_driver_postgresql import dbapi
from common import URL

with dbapi.connect(URL) as connection, connection.cursor() as cursor:
    cursor.execute("SELECT * FROM parcels ORDER BY 1")
    table = cursor.fetch_arrow_table()
    print(table.schema.types, table.to_pylist())
    cursor.execute("SELECT parcels FROM stock WHERE hub_id = $1", (1,))
    print(cursor.fetchall())
    print(connection.adbc_get_table_schema("hubs"))
    [catalog] = connection.adbc_get_objects(catalog_filter="deltaflow", db_schema_filter="Old Days").read_all().to_pylist()
    for table in catalog["catalog_db_schemas"][0]["db_schema_tables"]:
        print(table["table_name"], table["table_constraints"], sorted(map(str, table["table_columns"])))
    print(cursor.adbc_ingest("words", pyarrow.table({"n": [1, 2], "word": ["one", None]})))
    connection.commit()
    cursor.execute("SELECT * FROM words ORDER BY n")
    print(cursor.fetchall())
    cursor.execute("DROP TABLE words")
    connection.commit()
