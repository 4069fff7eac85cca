"""Uses asyncpg's pool, type introspection, nested transactions and COPY. Connects by the PG* variables."""

import asyncio
import contextlib

import asyncpg


async def check_connection(connection):
    await connection.execute("CREATE TABLE asyncpg_load (ts bigint, v double precision)")
    await connection.copy_records_to_table("asyncpg_load", records=[(key, key * 7919 % 400 / 8) for key in range(200)])
    assert await connection.fetchval("SELECT v * $1 FROM asyncpg_load WHERE ts = $2", 0.5, 1) == 319 / 16
    assert await connection.fetchval("SELECT count(*) FROM asyncpg_load WHERE ts = ANY($1)", [1, 2, 999]) == 2
    fit = await connection.fetchrow("SELECT ar_params FROM arima_fit('asyncpg_load', 'v', $1)", "(2,0,0)")
    assert [type(coefficient) for coefficient in fit["ar_params"]] == [float, float], fit

    async with connection.transaction(isolation="repeatable_read"):
        await connection.execute("INSERT INTO asyncpg_load VALUES ($1, $2)", 200, 1.5)
        with contextlib.suppress(asyncpg.UndefinedTableError):
            async with connection.transaction():
                await connection.execute("TRUNCATE asyncpg_load")
                await connection.execute("TABLE missing_table")
    await connection.execute("SET TIME ZONE 'Europe/Berlin'")


async def check_pool():
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        async with pool.acquire() as connection:
            await check_connection(connection)
        # Releasing the connection has reset it.
        assert await pool.fetchval("SHOW TIME ZONE") == "UTC"
        assert await pool.fetchval("SELECT count(*) FROM asyncpg_load") == 201
        await pool.execute("DROP TABLE asyncpg_load")


asyncio.run(check_pool())
