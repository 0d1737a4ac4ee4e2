"""Prints what SQLAlchemy and pandas find in the database that the PG* variables name, by each of their drivers."""

import pandas
from sqlalchemy import MetaData, create_engine, inspect, select, text
from sqlalchemy.engine.reflection import ObjectKind

for driver in "psycopg", "psycopg2":
    engine = create_engine(f"postgresql+{driver}://")
    catalog = inspect(engine)
    names = [catalog.get_table_names(), catalog.get_view_names(), catalog.get_materialized_view_names()]
    print(driver, catalog.default_schema_name, catalog.get_schema_names(), [sorted(each) for each in names])
    print(catalog.has_table("hubs"), catalog.has_table("nothing"), catalog.has_schema("public"))
    print(catalog.get_sequence_names(), catalog.get_enums(), catalog.get_temp_table_names())
    print("FROM hubs" in catalog.get_view_definition("hub_names"))
    for aspect in "columns pk_constraint foreign_keys indexes unique_constraints check_constraints table_comment".split():
        print(aspect, *sorted(getattr(catalog, f"get_multi_{aspect}")(kind=ObjectKind.ANY).items()), sep="\n  ")

    schema = MetaData()
    schema.reflect(engine, views=True)
    hubs = schema.tables["hubs"]
    print(pandas.read_sql(select(hubs).where(hubs.c.hub_id.in_([1, 2])).order_by(hubs.c.name).limit(5), engine))
    print(pandas.read_sql(text("SELECT name FROM hubs WHERE rent > :least"), engine, params={"least": 9.5}))
    print(pandas.read_sql("hubs", engine).dtypes)

    sent = pandas.DataFrame({"n": [1, 2], "x": [0.5, None], "s": ["a", "é"], "ok": [True, False]})
    sent["at"] = pandas.to_datetime(["2030-01-02 03:04", "2031-01-01 00:00"], utc=True)
    for if_exists in "fail", "replace", "append":
        sent.to_sql("frame", engine, index=False, if_exists=if_exists)
    print(pandas.read_sql_table("frame", engine).sort_values("n", ignore_index=True))
    with engine.begin() as connection:
        connection.execute(text("DROP TABLE frame"))
