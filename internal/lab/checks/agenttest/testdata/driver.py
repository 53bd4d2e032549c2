"""Drives the Python client. Package agenttest describes the commands."""

import asyncio
import gc
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import meridian_client

client = meridian_client.Client(timeout=120)
holds = {}
located = []
printing = threading.Lock()


def key(text):
    return bytes.fromhex(text[1:])


def describe(route, wanted):
    located[:] = [route]
    replicas = [f"{r.id}/{r.node}/{r.address}" for r in route.replicas]
    return [route.cluster, route.range, route.version, route.conf_version, "x" + route.start.hex(),
            "x" + route.end.hex(), str(route.contains(wanted)).lower(), *replicas]


async def burst(calls):
    return await asyncio.gather(
        *[asyncio.wrap_future(client.request_timestamps()) for _ in range(calls)])


def load(threads, per_s, seconds):
    began = time.monotonic()

    def work(thread):
        waits = []
        for call in range(thread, per_s * seconds, threads):
            time.sleep(max(0, began + call / per_s - time.monotonic()))
            asked = time.monotonic_ns()
            client.timestamp()
            waits.append(time.monotonic_ns() - asked)
        return waits

    with ThreadPoolExecutor(threads) as pool:
        return [wait for waits in pool.map(work, range(threads)) for wait in waits]


def fork(calls):
    """Returns the timestamps that a parent and its child get at the same time."""
    reader, writer = os.pipe()
    child = os.fork()
    try:
        got = [str(client.timestamp(timeout=20)) for _ in range(calls)]
        if child == 0:
            os.write(writer, " ".join(got).encode())
    finally:
        if child == 0:
            os._exit(0)
    os.close(writer)
    with open(reader) as from_child:
        return got + from_child.read().split()


def abandon(cursors):
    """Leaves holds to the cyclic collector, which runs at any allocation on any thread."""
    class Cursor:
        def __init__(self):
            self.rows = self.read()

        def read(self):
            with client.hold(client.timestamp()):
                yield

    for cursor in range(cursors):
        gc.set_threshold(1 + cursor % 50)
        next(Cursor().rows)
    gc.collect()
    return []


def run(command, args):
    if command == "timestamps":
        return [client.timestamps(int(args[0]), timeout=int(args[1]) / 1000)[0]]
    if command == "burst":
        return asyncio.run(burst(int(args[0])))
    if command == "locate":
        return describe(client.locate(key(args[0]), timeout=int(args[1]) / 1000), key(args[0]))
    if command == "relocate":
        return describe(client.locate(key(args[0]), failed=located[0]), key(args[0]))
    if command == "scan":
        return [route.range for route in client.scan(key(args[0]), key(args[1]))]
    if command == "hold":
        holds.setdefault(args[0], []).append(client.hold(int(args[0])))
        return []
    if command == "release":
        holds[args[0]].pop().release()
        return []
    return {"load": load, "fork": fork, "abandon": abandon}[command](*map(int, args))


def answer(line):
    call, command, *args = line.split()
    try:
        words = ["ok", *run(command, args)]
    except Exception as error:
        words = ["error", type(error).__name__, error]
    with printing:
        print(call, " ".join(map(str, words)), flush=True)


with ThreadPoolExecutor(128) as workers, client:
    for request in sys.stdin:
        workers.submit(answer, request)
