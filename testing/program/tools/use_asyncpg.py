"""asyncpg: a pool, arrays and enums, a cursor, and bulk copy."""

import asyncio

import asyncpg


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=2, server_settings={"application_name": "dispatch"}) as pool:
        print(await pool.fetch("SELECT * FROM stock ORDER BY hub_id"))
        print(await pool.fetch("SELECT * FROM parcels WHERE parcel_id = ANY($1) ORDER BY 1", [100, 102]))
        print(await pool.fetchval("SELECT parcel_id FROM parcels WHERE state = $1", "booked"))
        await pool.execute("SET application_name = 'other'")
        print(await pool.fetchval("SHOW application_name"))
        async with pool.acquire() as connection, connection.transaction():
            print(await connection.copy_records_to_table("hubs", records=[(3, "Hull", None, 7), (4, "Ely", None, None)]))
            print([tuple(hub) async for hub in connection.cursor("SELECT * FROM hubs ORDER BY 1", prefetch=3)])
        print(await pool.execute("DELETE FROM hubs WHERE hub_id > $1", 2))


asyncio.run(main())
