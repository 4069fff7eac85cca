"""TCP proxies between the nodes, which can delay or withhold the traffic from one node to another."""

import asyncio
import contextlib
import os
import random
import threading
from collections.abc import Callable
from pathlib import Path


class Network:
    """A cut link delivers its bytes once it is restored, as TCP does after a partition."""

    def __init__(self, get_process_ids: Callable[[], dict[str, int]]) -> None:
        self.cut_links: set[tuple[str, str]] = set()
        self.max_delay_seconds = 0.0
        self._get_process_ids = get_process_ids
        self._connections: set[asyncio.Task | None] = set()
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add_proxy(self, node_name: str, proxy_port: int, node_port: int) -> None:
        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            # The event loop holds only weak references to tasks.
            self._connections.add(asyncio.current_task())
            with contextlib.suppress(OSError), contextlib.closing(writer):
                client_name = self._find_client(writer.get_extra_info("peername")[1], proxy_port)
                node_reader, node_writer = await asyncio.open_connection("127.0.0.1", node_port)
                await asyncio.gather(
                    self._forward_bytes(reader, node_writer, (client_name, node_name)),
                    self._forward_bytes(node_reader, writer, (node_name, client_name)),
                )
            self._connections.discard(asyncio.current_task())

        server = asyncio.start_server(serve_connection, "127.0.0.1", proxy_port)
        asyncio.run_coroutine_threadsafe(server, self._loop).result()

    async def _forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: tuple[str, str]
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 18)
                await asyncio.sleep(random.uniform(0, self.max_delay_seconds))
                while link in self.cut_links:
                    await asyncio.sleep(0.1)
                if not data:
                    return
                writer.write(data)
                await writer.drain()

    def _find_client(self, client_port: int, proxy_port: int) -> str:
        """Returns the name of the node that owns the connection's socket."""
        suffixes = (f":{client_port:04X}", f":{proxy_port:04X}")
        sockets = {
            f"socket:[{fields[9]}]"
            for path in Path("/proc/self/net").glob("tcp*")
            for fields in map(str.split, path.read_text().splitlines())
            if fields[1].endswith(suffixes[0]) and fields[2].endswith(suffixes[1])
        }
        for name, process_id in self._get_process_ids().items():
            with contextlib.suppress(OSError):
                for descriptor in os.scandir(f"/proc/{process_id}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(descriptor) in sockets:
                            return name
        raise ConnectionResetError(f"no running node owns client port {client_port}")
