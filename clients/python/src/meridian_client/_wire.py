"""The agent's frames, which docs/agent.md specifies."""

from __future__ import annotations

import io
import struct
from typing import BinaryIO, NamedTuple

MAX_COUNT = 2**18 - 1
"""The most timestamps that one call can get."""

MAX_POSITION_BYTES = 60_000

HELLO, WELCOME, CHECK, ROSTER, ASK, ANSWER, GOODBYE = 1, 2, 3, 4, 7, 8, 11
RESULT, CANCEL, LOOKUP, STALE = 17, 18, 24, 64

_VERSION = 2
_HEADER = struct.Struct("<HBBQQ")  # The length, version, kind, session and serial.
_COUNTED_BYTES = _HEADER.size - 2


class MeridianError(Exception):
    """The agent or the cluster has refused a call, or the client is closed."""


class WentBack(MeridianError):
    """A timestamp was not new, so the cluster has lost its state. Stop it, and recover it."""


class Replica(NamedTuple):
    """One copy of a range, on the storage node at an address."""

    id: int
    node: int
    address: str


class Route(NamedTuple):
    """Where a range was when the coordinator was asked. The leader is the first replica.

    The bounds are positions. The start is inclusive, the end is exclusive, and an empty end is the
    end of all keys. Send the cluster, the range and both versions with each request to a node.
    """

    cluster: int
    range: int
    version: int
    conf_version: int
    start: bytes
    end: bytes
    replicas: tuple[Replica, ...]

    @property
    def leader(self) -> Replica:
        return self.replicas[0]

    def contains(self, key: bytes) -> bool:
        """Says whether the range holds a key."""
        position = position_of(key)
        return self.start <= position and (not self.end or position < self.end)


class Lookup(NamedTuple):
    """The kind and the body of a frame that asks for a route."""

    kind: int
    body: bytes


def position_of(key: bytes) -> bytes:
    """Returns a key's place among the bounds of routes, which is TiKV's encoding of it."""
    if isinstance(key, str):
        raise TypeError("a key is bytes: encode this str first")
    groups = (bytes(key[at:at + 8]) for at in range(0, len(key) + 1, 8))
    return b"".join(group.ljust(8, b"\0") + bytes([247 + len(group)]) for group in groups)


def frame(kind: int, serial: int, body: bytes = b"") -> bytes:
    return _HEADER.pack(_COUNTED_BYTES + len(body), _VERSION, kind, 0, serial) + body


OPENING = b"MRFL" + frame(HELLO, 0)


def take_frame(received: bytearray) -> tuple[int, int, bytes] | None:
    """Removes the first frame, if it is whole, and returns its kind, serial and body."""
    if len(received) < _HEADER.size:
        return None
    length, version, kind, _, serial = _HEADER.unpack_from(received)
    if version != _VERSION or length < _COUNTED_BYTES:
        raise MeridianError("what listens there is not a Meridian agent")
    end = 2 + length
    if len(received) < end:
        return None
    body = bytes(received[_HEADER.size:end])
    del received[:end]
    return kind, serial, body


def number(body: bytes) -> int:
    """Reads a Welcome or an Answer."""
    return int.from_bytes(_read(io.BytesIO(body), 8), "little")


def lookup(position: bytes, failed: Route | None) -> Lookup:
    if len(position) > MAX_POSITION_BYTES:
        raise ValueError("that key is too long: Meridian stores keys of up to 8 KiB")
    body = _varint(len(position)) + position
    if failed is None:
        return Lookup(LOOKUP, body)
    mark = (failed.range, failed.version, failed.conf_version, failed.leader.node)
    return Lookup(STALE, body + b"".join(map(_varint, mark)))


def route(cluster: int, outcome: bytes) -> Route | MeridianError:
    """Reads the outcome of a lookup."""
    stream = io.BytesIO(outcome)
    if _read(stream, 1) != b"\0":
        return MeridianError(stream.read().decode(errors="replace"))

    def varint() -> int:
        value = shift = 0
        while True:
            byte = _read(stream, 1)[0]
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    def string() -> bytes:
        return _read(stream, varint())

    def replica() -> Replica:
        return Replica(varint(), varint(), string().decode(errors="replace"))

    return Route(cluster, varint(), varint(), varint(), string(), string(),
                 tuple(replica() for _ in range(varint())))


def _varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded + bytes([value]))


def _read(stream: BinaryIO, size: int) -> bytes:
    data = stream.read(size)
    if len(data) < size:
        raise ConnectionError("a frame from the agent is too short")
    return data
