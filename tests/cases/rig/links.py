"""A cluster whose public ports are reached through a relay, which can be slow or can answer in a node's place."""

import asyncio
import socket
import threading
import time

from .cluster import Cluster


class Link:
    """One direction of a link that all connections share fairly."""

    def __init__(self):
        self.bytes_per_s, self.free_at = None, 0

    async def carry(self, length):
        if self.bytes_per_s:
            self.free_at = max(self.free_at, time.monotonic()) + length / self.bytes_per_s
            await asyncio.sleep(self.free_at - time.monotonic())


async def as_it_comes(reader):
    while piece := await reader.read(8192):
        yield piece


class Relayed(Cluster):
    def __init__(self, *args):
        super().__init__(*args)
        self.up, self.down, self.loop = Link(), Link(), asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def intercept(self, name, request):
        """The whole answer to give in the node's place, if any."""

    async def pieces(self, reader):
        """What a client sends."""
        async for piece in as_it_comes(reader):
            yield piece

    def place(self, name, http):
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        port = int(http.split(":")[1])
        serve = asyncio.start_server(lambda *ends: self.relay(name, port, *ends), sock=listener)
        asyncio.run_coroutine_threadsafe(serve, self.loop).result()
        return ["--host", "127.0.0.1", "--url", f"http://127.0.0.1:{listener.getsockname()[1]}", "--proxy", http]

    async def relay(self, name, port, reader, writer):
        async def pump(source, sink, link):
            try:
                async for piece in source:
                    if link is self.up and (answer := await self.intercept(name, piece)):
                        writer.write(answer)
                        await writer.drain()
                        continue
                    await link.carry(len(piece))
                    sink.write(piece)
                    await sink.drain()
            except OSError:
                pass
            sink.close()

        try:
            from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(self.pieces(reader), to_node, self.up), pump(as_it_comes(from_node), writer, self.down))
