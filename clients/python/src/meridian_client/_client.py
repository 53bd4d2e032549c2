"""What a gateway calls."""

from __future__ import annotations

import contextlib
import operator
import os
import weakref
from concurrent.futures import Future
from typing import Any, Iterator

from . import _wire as wire
from ._calls import BlockingCall, FutureCall, Request, Snapshot
from ._exchange import History
from ._session import FORKED, Session
from ._wire import MeridianError, Route

DEFAULT_SOCKET = "/run/meridian-agent/agent.sock"


class Client:
    """A connection to the agent. Make one for the process, and share it among threads.

    It connects at the first call, and again whenever the agent has restarted or the process has
    forked. A call waits through that, and through failovers, and raises TimeoutError after
    `timeout` seconds. The path is by default $MERIDIAN_SOCKET, or DEFAULT_SOCKET.
    """

    def __init__(self, path: str | os.PathLike[str] | None = None, *, timeout: float = 10) -> None:
        self.timeout = timeout
        self._path = os.fspath(path or os.environ.get("MERIDIAN_SOCKET") or DEFAULT_SOCKET)
        self._history = History()
        self._is_closed = False
        self._sessions: dict[int, Session] = {}  # The key is the process's ID.
        _clients.add(self)

    def timestamp(self, *, timeout: float | None = None) -> int:
        """Returns a timestamp above all that any client had received when this was called."""
        return self._call(1, timeout)

    def timestamps(self, count: int, *, timeout: float | None = None) -> range:
        """Returns consecutive timestamps, for work that waits now. Never keep one for later."""
        first = self._call(_checked(count), timeout)
        return range(first, first + count)

    def request_timestamps(self, count: int = 1) -> Future[int]:
        """Is `timestamps` without the wait, and gives the first. It has no deadline: cancel it.

        For asyncio, pass it to `asyncio.wrap_future`. Its callbacks must not block.
        """
        return self._begin(_checked(count))

    def locate(self, key: bytes, *, failed: Route | None = None,
               timeout: float | None = None) -> Route:
        """Returns the route to a key, usually from the agent's cache.

        If a storage node refuses a route or cannot be reached, pass that route as `failed`. The
        coordinator may not know better yet, so pause before each further try.
        """
        return self._call(wire.lookup(wire.position_of(key), failed), timeout)

    def request_route(self, key: bytes, *, failed: Route | None = None) -> Future[Route]:
        """Is to `locate` what `request_timestamps` is to `timestamps`."""
        return self._begin(wire.lookup(wire.position_of(key), failed))

    def scan(self, start: bytes = b"", end: bytes = b"") -> Iterator[Route]:
        """Yields the routes of the keys from start up to end, or to the last if end is empty."""
        position = wire.position_of(start)
        limit = wire.position_of(end) if end else None
        while limit is None or position < limit:
            route = self._call(wire.lookup(position, None), None)
            yield route
            if not route.end:
                return
            position = route.end

    def hold(self, timestamp: int) -> Hold:
        """Asks garbage collection to spare a snapshot. Use the result in a `with` statement."""
        if not 0 < operator.index(timestamp) < 2**64:
            raise ValueError(f"{timestamp} is not a timestamp")
        session = self._session()
        snapshot = Snapshot(operator.index(timestamp))
        try:
            session.submit(snapshot)
            session.await_holds_told()
            return Hold(session, snapshot)
        except BaseException:
            session.withdraw(snapshot)  # The caller gets nothing that it could release.
            raise

    def close(self) -> None:
        """Fails the waiting calls, and ends the holds."""
        self._is_closed = True
        if session := self._sessions.get(os.getpid()):
            session.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _session(self) -> Session:
        """Returns this process's own. A server that forks in C, as uWSGI does, runs no hook."""
        process = os.getpid()
        session = self._sessions.get(process)
        if session is None:
            session = self._sessions.setdefault(process, Session(self._path, self._history))
            for ancestor in self._sessions.keys() - {process}:
                self._sessions.pop(ancestor, None)  # A later process may get that ID.
        if self._is_closed:
            session.close()
        return session

    def _call(self, request: Request, timeout: float | None) -> Any:
        timeout = self.timeout if timeout is None else timeout
        session = self._session()
        if session.is_own_thread() and not self._is_closed:
            # This is a finalizer or a callback, and the session cannot go on until it returns.
            with contextlib.closing(Session(self._path, self._history)) as spare:
                return self._call_in(spare, request, timeout)
        return self._call_in(session, request, timeout)

    def _call_in(self, session: Session, request: Request, timeout: float | None) -> int | Route:
        call = BlockingCall(request)
        outcome = None
        try:
            session.submit(call)
            outcome = call.wait(timeout)
        finally:
            if outcome is None:
                session.withdraw(call)
        if session.process != os.getpid():  # Under gevent, the parent's copy returns the outcome.
            raise MeridianError(FORKED)
        if outcome is None:
            raise TimeoutError(f"no answer within {timeout} s from the agent at {self._path}: "
                               f"{session.trouble}")
        if isinstance(outcome, MeridianError):
            raise outcome
        return outcome

    def _begin(self, request: Request) -> Future:
        session = self._session()
        call = FutureCall(request, session.withdraw)
        try:
            session.submit(call)
        except BaseException:
            session.withdraw(call)
            raise
        return call.future


class Hold:
    """Keeps the versions that a snapshot can see, until it is released."""

    def __init__(self, session: Session, snapshot: Snapshot) -> None:
        self._session = session
        self._snapshot = snapshot
        self.timestamp = snapshot.timestamp

    def release(self) -> None:
        """Does nothing the second time, or in the child of a fork."""
        self._session.withdraw(self._snapshot)
        self._session.await_holds_told()

    def __enter__(self) -> Hold:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()


def _checked(count: int) -> int:
    if not 1 <= operator.index(count) <= wire.MAX_COUNT:
        raise ValueError(f"ask for 1 to {wire.MAX_COUNT} timestamps, not {count}")
    return operator.index(count)


_clients: weakref.WeakSet[Client] = weakref.WeakSet()


def _disown_sessions() -> None:
    """Lets a parent's holds end with the parent, though its child lives on."""
    for client in _clients:
        while client._sessions:
            _, session = client._sessions.popitem()
            session.disown()


os.register_at_fork(after_in_child=_disown_sessions)
