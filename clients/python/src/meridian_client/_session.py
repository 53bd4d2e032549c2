"""The calls that wait, and the connection that serves them.

Callers write their own requests, and one thread connects and reads. An Answer goes only to the
calls that were in its Ask, which keeps Meridian's promise on the order of timestamps. The agent has
no state, so whatever is open when a connection ends is simply sent again on the next.

A caller never waits for the lock. It queues its change, and whoever has the lock makes it (flat
combining). A finalizer or a signal handler can release a hold at any moment, also on a thread that
has the lock. And a write gives up the interpreter, so all threads would otherwise queue behind it.
"""

from __future__ import annotations

import contextlib
import itertools
import socket
import threading
import time
from collections import deque
from concurrent.futures import Future, InvalidStateError
from typing import Callable, Iterator

from . import _wire as wire
from ._wire import MeridianError, WentBack

# These bound what is open at the agent, so that it all fits into the socket's buffer and a write
# never has to block. Further calls gather here, and those for timestamps then share one Ask.
MAX_ASKS = 32
MAX_LOOKUPS = 32
MAX_LOOKUP_BYTES = 32 << 10
MAX_WAITING = 1 << 17
RECONNECT_SECONDS = 0.005

_CLOSED = "the client is closed"


class Session:
    def __init__(self, path: str) -> None:
        self.path = path
        self.trouble = "it has not answered"
        self._lock = threading.Lock()
        self._changes: deque[Callable[[], None]] = deque()
        self._thread: threading.Thread | None = None
        self._socket: socket.socket | None = None
        self._is_up = False
        self._is_closed = False
        self._cluster: int | None = None
        self._highest = 0
        self._serials = itertools.count(1)
        # These have yet to be sent: each call's count, and each lookup's kind and body.
        self._gathered: dict[Future, int] = {}
        self._queued: dict[Future, tuple[int, bytes]] = {}
        # These are open, by serial. An Ask has its calls, and the highest timestamp before it.
        self._asks: dict[int, tuple[dict[Future, int], int]] = {}
        self._lookups: dict[int, tuple[Future, tuple[int, bytes], bytearray]] = {}
        self._cancels: list[int] = []
        self._holds: dict[object, int] = {}
        self._oldest = 0
        self._reported = 0
        self._is_checking = False

    def ask(self, count: int) -> Future:
        return self._add(self._gathered, count)

    def look_up(self, request: tuple[int, bytes]) -> Future:
        return self._add(self._queued, request)

    def hold(self, holder: object, timestamp: int) -> None:
        def change() -> None:
            self._holds[holder] = timestamp
            self._oldest = min(self._oldest or timestamp, timestamp)

        if self._is_closed:
            raise MeridianError(_CLOSED)
        self._post(change)

    def release(self, holder: object) -> None:
        def change() -> None:
            if self._holds.pop(holder, None) == self._oldest:
                self._oldest = min(self._holds.values(), default=0)

        self._post(change)

    def close(self) -> None:
        self._is_closed = True
        self._post(self._drop)

    def after_fork(self) -> Session:
        """Returns the child's session. On one connection, each could take the other's answer."""
        if self._socket:
            # The parent's reader has a file on this socket, which would keep it open here.
            socket.close(self._socket.detach())
        child = Session(self.path)
        child._cluster = self._cluster
        child._highest = self._highest
        child._is_closed = self._is_closed
        return child

    def _add(self, waiting: dict, request: object) -> Future:
        if len(waiting) + len(self._changes) >= MAX_WAITING:
            raise MeridianError("too many calls are waiting: is the agent or the cluster down?")
        call: Future = Future()
        call.add_done_callback(self._withdraw)
        self._post(lambda: waiting.update({call: request}))
        if self._is_closed:  # The reader may have failed the waiting calls already.
            call.cancel()
            raise MeridianError(_CLOSED)
        return call

    def _withdraw(self, call: Future) -> None:
        def change() -> None:
            self._gathered.pop(call, None)
            self._queued.pop(call, None)
            self._cancels += [serial for serial, (c, _, _) in self._lookups.items() if c is call]

        if call.cancelled():
            self._post(change)

    def _post(self, change: Callable[[], None]) -> None:
        self._changes.append(change)
        self._drain()

    def _drain(self) -> None:
        while self._changes and self._lock.acquire(blocking=False):
            try:
                self._apply_changes()
                self._flush()
            finally:
                self._lock.release()

    @contextlib.contextmanager
    def _locked(self) -> Iterator[None]:
        """Waits for the lock, which only the reader may do."""
        try:
            with self._lock:
                self._apply_changes()
                yield
                self._flush()
        finally:
            self._drain()

    # The methods from here to _run need the lock.

    def _apply_changes(self) -> None:
        while self._changes:
            self._changes.popleft()()
        if not self._thread and not self._is_closed:
            self._thread = threading.Thread(target=self._run, name="meridian", daemon=True)
            self._thread.start()

    def _flush(self) -> None:
        if not self._is_up:
            return
        frames = b""
        while self._cancels:
            frames += wire.frame(wire.CANCEL, self._cancels.pop())
        if self._oldest != self._reported and not self._is_checking:
            self._reported = self._oldest
            self._is_checking = True
            frames += wire.frame(wire.CHECK, self._oldest)
        while self._gathered and len(self._asks) < MAX_ASKS:
            frames += self._next_ask()
        while self._queued and self._has_room_for_lookup():
            call = next(iter(self._queued))
            kind, body = request = self._queued.pop(call)
            serial = next(self._serials)
            self._lookups[serial] = (call, request, bytearray())
            frames += wire.frame(kind, serial, body)
        if frames and not self._send(frames):
            self._drop()

    def _send(self, frames: bytes) -> bool:
        assert self._socket
        try:
            sent = self._socket.send(frames, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
        except OSError:
            return False
        return sent == len(frames)

    def _next_ask(self) -> bytes:
        calls = {}
        total = 0
        for call, count in self._gathered.items():
            if total + count > wire.MAX_COUNT:
                break
            calls[call] = count
            total += count
        for call in calls:
            del self._gathered[call]
        serial = next(self._serials)
        self._asks[serial] = (calls, self._highest)
        return wire.frame(wire.ASK, serial, total.to_bytes(4, "little"))

    def _has_room_for_lookup(self) -> bool:
        open_bytes = sum(len(body) for _, (_, body), _ in self._lookups.values())
        return len(self._lookups) < MAX_LOOKUPS and open_bytes < MAX_LOOKUP_BYTES

    def _drop(self) -> None:
        """Ends the connection, and so wakes its reader."""
        self._is_up = False
        if self._socket:
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def _take_back(self) -> None:
        """Makes all that was open wait to be sent again."""
        self._is_up = self._is_checking = False
        self._reported = 0
        for calls, _ in self._asks.values():
            self._gathered.update((call, n) for call, n in calls.items() if not call.done())
        self._queued.update((call, r) for call, r, _ in self._lookups.values() if not call.done())
        self._asks.clear()
        self._lookups.clear()
        self._cancels.clear()

    def _run(self) -> None:
        while not self._is_closed:
            with socket.socket(socket.AF_UNIX) as connection:
                try:
                    self._serve(connection)
                except OSError as error:
                    self.trouble = f"{error}: is `meridian agent` running?"
                except MeridianError as error:
                    self._fail_all(MeridianError(f"{self.path}: {error}"))
                with self._locked():
                    self._socket = None
                    self._take_back()
            time.sleep(RECONNECT_SECONDS)
        self._fail_all(MeridianError(_CLOSED))

    def _serve(self, connection: socket.socket) -> None:
        connection.settimeout(None)  # The program may have set a default.
        connection.connect(self.path)
        with self._locked():
            if self._is_closed:
                return
            self._socket = connection
        self.trouble = "it has not reached the cluster yet: see its log"
        # An agent that refuses us may have closed its end already. Its reason can still be read.
        with contextlib.suppress(BrokenPipeError):
            connection.sendall(wire.OPENING, socket.MSG_NOSIGNAL)
        with connection.makefile("rb") as stream:
            while True:
                frame = wire.read_frame(stream)
                with self._locked():
                    outcomes = self._take(*frame)
                _settle(outcomes)

    def _take(self, kind: int, serial: int, body: bytes) -> list[tuple[Future, object]]:
        if kind == wire.ANSWER and serial in self._asks:
            last = wire.number(body)
            return self._deal(last, *self._asks.pop(serial))
        if kind == wire.RESULT and serial in self._lookups:
            call, _, outcome = self._lookups[serial]
            outcome += body[1:]
            if body[:1] == b"\1":
                route = wire.route(self._cluster or 0, bytes(outcome))
                del self._lookups[serial]
                return [(call, route)]
        elif kind == wire.ROSTER:
            self._is_checking = False
        elif kind == wire.WELCOME:
            self._welcome(wire.number(body))
        elif kind == wire.GOODBYE:
            raise MeridianError(body.decode(errors="replace"))
        return []

    def _welcome(self, cluster: int) -> None:
        if self._cluster not in (None, cluster):
            raise MeridianError(f"the agent now serves cluster {cluster}, not {self._cluster}: "
                                "check its --addr")
        self._cluster = cluster
        self._is_up = True
        self.trouble = "the cluster has not answered it: see `meridian status`"

    def _deal(self, last: int, calls: dict[Future, int], floor: int) -> list[tuple[Future, object]]:
        first = last - sum(calls.values()) + 1
        if first <= floor:
            why = f"time went back from {floor} to {first}: the cluster may have lost its state"
            return [(call, WentBack(why)) for call in calls]
        self._highest = max(self._highest, last)
        return list(zip(calls, itertools.accumulate(calls.values(), initial=first)))

    def _fail_all(self, error: MeridianError) -> None:
        with self._locked():
            self._take_back()
            calls = [*self._gathered, *self._queued]
            self._gathered.clear()
            self._queued.clear()
        _settle([(call, MeridianError(*error.args)) for call in calls])


def _settle(outcomes: list[tuple[Future, object]]) -> None:
    """Runs the callers' callbacks, so the lock must not be held."""
    for call, outcome in outcomes:
        try:
            if isinstance(outcome, Exception):
                call.set_exception(outcome)
            else:
                call.set_result(outcome)
        except InvalidStateError:
            pass  # Its caller has given up, and the timestamps go unused.
