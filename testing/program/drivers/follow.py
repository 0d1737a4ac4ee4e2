"""Follows the view `load` on SQLAlchemy's connection, changes it, and cancels. Prints each change, and then the error's code."""

import psycopg
from sqlalchemy import create_engine, text

engine = create_engine("postgresql+psycopg://", isolation_level="AUTOCOMMIT")
with engine.connect() as follower, engine.connect() as writer:
    driver = follower.connection.driver_connection
    try:
        for count, (_, complete, _, diff, _, hub_id, parcels) in enumerate(driver.cursor().stream("SUBSCRIBE load")):
            if count == 0:
                writer.execute(text("INSERT INTO legs VALUES (:parcel, 1, 7)"), {"parcel": 2})
            if not complete:
                print(diff, hub_id, parcels)
            if parcels == 2:
                driver.cancel_safe()
    except psycopg.Error as error:
        print(error.sqlstate)
    print(follower.scalar(text("SELECT parcels FROM load")))
