"""The calls that wait, the holds, and the one thread that serves them.

A caller's thread cannot be trusted with any of that state. A signal handler can raise there between
any two steps, a finalizer can enter the client again, and a fork can copy it. So a caller only puts
its call into an inbox, which is one atomic step, and wakes the session's thread. That thread alone
has the connection. The child of a fork has no such thread, so it cannot touch the parent's
connection, even if nothing has told it of the fork.

The thread keeps each call until it has been answered. Whatever goes wrong, it discards the
connection with all that was said on it, and begins again from those calls.
"""

from __future__ import annotations

import _thread
import contextlib
import os
import sys
import threading
import time
from collections import deque

from . import _wire as wire
from ._calls import Call, Outcome, Snapshot
from ._connection import Bell, Connection, Forked
from ._exchange import Exchange, History
from ._wire import MeridianError

MAX_WAITING = 1 << 17
RECONNECT_SECONDS = 0.005
TELLING_SECONDS = 0.1

_CLOSED = "the client is closed"
FORKED = "the process has forked while this call was waiting"


class Session:
    def __init__(self, path: str, history: History) -> None:
        self.process = os.getpid()
        self.trouble = "it has not answered"
        """What a call that times out was waiting for."""
        self._path = path
        self._history = history
        self._inbox: deque[Call | Snapshot] = deque()
        self._is_closed = False
        # The session's thread has this lock for as long as it runs, and changes all the rest.
        self._ownership = threading.Lock()
        self._owner: int | None = None
        self._connection: Connection | None = None
        self._bell: Bell | None = None  # It is set while the thread sleeps.
        self._calls: dict[Call, None] = {}  # It keeps their order.
        self._snapshots: set[Snapshot] = set()
        self._oldest: int | None = 0  # None means that it has to be found again.
        self._has_told_holds = True

    def submit(self, item: Call | Snapshot) -> None:
        if self._is_closed:
            raise MeridianError(_CLOSED)
        is_full = isinstance(item, Call) and len(self._calls) + len(self._inbox) >= MAX_WAITING
        if not is_full:
            self._inbox.append(item)
        if not self._wake():
            raise MeridianError("this process cannot start the client's thread: see its limits")
        if is_full:
            raise MeridianError("too many calls are waiting: is the agent or the cluster down?")

    def withdraw(self, item: Call | Snapshot) -> None:
        item.is_wanted = False
        if self.process == os.getpid() and not self._is_closed:
            self._inbox.append(item)
            self._wake()

    def await_holds_told(self) -> None:
        """Lets the session's thread tell the agent of the holds, if it could not do so later.

        Unless it is given --enable-threads, uWSGI runs no thread between two requests.
        """
        if getattr(sys.modules.get("uwsgi"), "has_threads", True) or self.is_own_thread():
            return
        deadline = time.monotonic() + TELLING_SECONDS
        while (self._inbox or not self._has_told_holds) and time.monotonic() < deadline:
            time.sleep(0)

    def close(self) -> None:
        self._is_closed = True
        self._wake()

    def is_own_thread(self) -> bool:
        return self._owner == threading.get_ident()

    def disown(self) -> None:
        """Keeps the child of a fork from holding the parent's connection open."""
        if connection := self._connection:
            connection.disown()

    def _wake(self) -> bool:
        """Returns False if the session has no thread, and none can be started."""
        if bell := self._bell:
            bell.ring()
        elif not self._ownership.locked():
            try:
                # This is one step, whereas Thread.start can be interrupted with a lock taken.
                _thread.start_new_thread(self._run, ())
            except RuntimeError:
                return False
        return True

    # The rest runs on the session's thread.

    def _run(self) -> None:
        if not self._ownership.acquire(False):
            return  # Two callers have each started a thread.
        try:
            self._owner = threading.get_ident()
            while self._has_work():
                # If even a failure cannot be dealt with, memory is short. So try again.
                with contextlib.suppress(Exception):
                    self._try_to_serve()
                time.sleep(RECONNECT_SECONDS)
        finally:
            self._owner = None
            self._ownership.release()
            # A call may have come just now, or a callback may have raised SystemExit.
            if self._has_work():
                self._wake()

    def _has_work(self) -> bool:
        """Is true of an idle session too, since a later thread might be refused."""
        return not self._is_closed or bool(self._inbox or self._calls)

    def _try_to_serve(self) -> None:
        self._read_inbox(None)
        if self.process != os.getpid():
            self._is_closed = True
            self._fail_all(FORKED)
        elif self._is_closed:
            self._fail_all(_CLOSED)
        else:
            try:
                with contextlib.closing(Connection(self._path)) as self._connection:
                    self._serve(self._connection)
            except Forked:
                pass  # The next try fails the calls.
            except MeridianError as refusal:
                self._fail_all(f"{self._path}: {refusal}")
            except OSError as error:
                self.trouble = f"{error}: is `meridian agent` running?"
            except Exception as error:
                self.trouble = f"the client's own thread has met {error!r}"
            finally:
                self._connection = self._bell = None

    def _serve(self, connection: Connection) -> None:
        exchange = Exchange(self._history)
        for call in self._calls:
            exchange.add(call)
        self.trouble = "it has not reached the cluster yet: see its log"
        connection.send(wire.OPENING)
        while not self._is_closed:
            self._read_inbox(exchange)
            if frames := exchange.frames_to_send(self._oldest_hold()):
                connection.send(frames)
            self._has_told_holds = exchange.reported == self._oldest_hold()
            # A caller that misses the bell has already changed what is checked after it.
            self._bell = connection.bell
            if not self._inbox and not self._is_closed:
                connection.wait()
            self._bell = None
            for frame in connection.frames():
                for call, outcome in exchange.take(*frame):
                    self._settle(call, outcome)
            if exchange.is_welcomed:
                self.trouble = "the cluster has not answered it: see `meridian status`"

    def _read_inbox(self, exchange: Exchange | None) -> None:
        """Removes an item only after it has taken effect, so that a failure cannot lose it."""
        while self._inbox:
            item = self._inbox[0]
            if isinstance(item, Snapshot):
                self._note_snapshot(item)
            elif item.is_wanted:
                self._calls[item] = None
                if exchange:
                    exchange.add(item)
            else:
                self._calls.pop(item, None)
                if exchange:
                    exchange.withdraw(item)
            self._inbox.popleft()

    def _note_snapshot(self, snapshot: Snapshot) -> None:
        is_wanted = snapshot.is_wanted
        self._has_told_holds = False
        if not self._oldest or snapshot.timestamp <= self._oldest:
            self._oldest = None
        if is_wanted:
            self._snapshots.add(snapshot)
        else:
            self._snapshots.discard(snapshot)

    def _oldest_hold(self) -> int:
        if self._oldest is None:
            self._oldest = min((snapshot.timestamp for snapshot in self._snapshots), default=0)
        return self._oldest

    def _settle(self, call: Call, outcome: Outcome) -> None:
        call.settle(outcome)
        self._calls.pop(call, None)

    def _fail_all(self, why: str) -> None:
        for call in list(self._calls):
            self._settle(call, MeridianError(why))
