"""What has been said on one connection, and what is still to be said. It does no I/O.

An Answer goes only to the calls that were in its Ask, which keeps Meridian's promise on the order
of timestamps. The agent has no state, so the next connection simply begins a new Exchange.
"""

from __future__ import annotations

import itertools
from collections import OrderedDict
from typing import NamedTuple

from . import _wire as wire
from ._calls import Call, Outcome
from ._wire import Lookup, MeridianError, WentBack

# These bound what is open at the agent, so that it all fits into the socket's buffer and a write
# never has to block. Further calls gather here, and those for timestamps then share one Ask.
MAX_ASKS = 32
MAX_LOOKUPS = 32
MAX_LOOKUP_BYTES = 32 << 10


class History:
    """What a client has received on all its connections, by which it judges later answers."""

    def __init__(self) -> None:
        self.cluster: int | None = None
        self.highest = 0


class _Ask(NamedTuple):
    counts: dict[Call, int]
    floor: int
    """The highest timestamp that had been received when the Ask was sent."""


class _OpenLookup(NamedTuple):
    call: Call
    size: int
    outcome: bytearray


class Exchange:
    def __init__(self, history: History) -> None:
        self.is_welcomed = False
        self.reported = 0
        """The oldest hold, as the agent has been told it."""
        self._history = history
        self._serials = itertools.count(1)
        self._frames = bytearray()
        # These two have yet to be sent, and the next two are open, by serial.
        self._gathered: dict[Call, int] = {}
        self._queued: OrderedDict[Call, Lookup] = OrderedDict()
        self._asks: dict[int, _Ask] = {}
        self._lookups: dict[int, _OpenLookup] = {}
        self._is_checking = False

    def add(self, call: Call) -> None:
        if isinstance(call.request, Lookup):
            self._queued[call] = call.request
        else:
            self._gathered[call] = call.request
            self._open_asks()

    def withdraw(self, call: Call) -> None:
        self._gathered.pop(call, None)
        self._queued.pop(call, None)
        for serial, lookup in self._lookups.items():
            if lookup.call is call:
                self._frames += wire.frame(wire.CANCEL, serial)

    def frames_to_send(self, oldest_hold: int) -> bytearray:
        if self.is_welcomed and oldest_hold != self.reported and not self._is_checking:
            self.reported = oldest_hold
            self._is_checking = True
            self._frames += wire.frame(wire.CHECK, oldest_hold)
        self._open_asks()
        self._open_lookups()
        frames = self._frames
        self._frames = bytearray()
        return frames

    def take(self, kind: int, serial: int, body: bytes) -> list[tuple[Call, Outcome]]:
        """Returns the calls that a frame answers. It raises MeridianError if all must fail."""
        if kind == wire.ANSWER and serial in self._asks:
            return self._deal(wire.number(body), self._asks.pop(serial))
        if kind == wire.RESULT and serial in self._lookups:
            call, _, outcome = self._lookups[serial]
            outcome += body[1:]
            if body[:1] == b"\1":
                del self._lookups[serial]
                return [(call, wire.route(self._history.cluster or 0, bytes(outcome)))]
        elif kind == wire.ROSTER:
            self._is_checking = False
        elif kind == wire.WELCOME:
            self._welcome(wire.number(body))
        elif kind == wire.GOODBYE:
            raise MeridianError(body.decode(errors="replace"))
        return []

    def _open_asks(self) -> None:
        while self.is_welcomed and self._gathered and len(self._asks) < MAX_ASKS:
            counts = {}
            total = 0
            for call, count in self._gathered.items():
                if total + count > wire.MAX_COUNT:
                    break
                counts[call] = count
                total += count
            for call in counts:
                del self._gathered[call]
            serial = next(self._serials)
            self._asks[serial] = _Ask(counts, self._history.highest)
            self._frames += wire.frame(wire.ASK, serial, total.to_bytes(4, "little"))

    def _open_lookups(self) -> None:
        while self.is_welcomed and self._queued and self._has_room_for_lookup():
            call, (kind, body) = self._queued.popitem(last=False)
            serial = next(self._serials)
            self._lookups[serial] = _OpenLookup(call, len(body), bytearray())
            self._frames += wire.frame(kind, serial, body)

    def _has_room_for_lookup(self) -> bool:
        open_bytes = sum(lookup.size for lookup in self._lookups.values())
        return len(self._lookups) < MAX_LOOKUPS and open_bytes < MAX_LOOKUP_BYTES

    def _welcome(self, cluster: int) -> None:
        ours = self._history.cluster
        if ours not in (None, cluster):
            raise MeridianError(
                f"the agent now serves cluster {cluster}, not {ours}: check its --addr")
        self._history.cluster = cluster
        self.is_welcomed = True

    def _deal(self, last: int, ask: _Ask) -> list[tuple[Call, Outcome]]:
        first = last - sum(ask.counts.values()) + 1
        if first <= ask.floor:
            why = f"time went back from {ask.floor} to {first}: the cluster may have lost its state"
            return [(call, WentBack(why)) for call in ask.counts]
        self._history.highest = max(self._history.highest, last)
        return list(zip(ask.counts, itertools.accumulate(ask.counts.values(), initial=first)))
