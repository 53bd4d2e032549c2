"""What a gateway calls."""

from __future__ import annotations

import concurrent.futures
import operator
import os
import weakref
from concurrent.futures import Future
from typing import Iterator, TypeVar

from . import _wire as wire
from ._session import Session
from ._wire import Route

DEFAULT_SOCKET = "/run/meridian-agent/agent.sock"

_T = TypeVar("_T")


class Client:
    """A connection to the agent. Make one for the process, and share it among threads.

    It connects at the first call, and again whenever the agent has restarted or the process has
    forked. A call waits through that, and through failovers, and raises TimeoutError after
    `timeout` seconds. The path is by default $MERIDIAN_SOCKET, or DEFAULT_SOCKET.
    """

    def __init__(self, path: str | os.PathLike[str] | None = None, *, timeout: float = 10) -> None:
        self.timeout = timeout
        path = path or os.environ.get("MERIDIAN_SOCKET") or DEFAULT_SOCKET
        self._session = Session(os.fspath(path))
        _clients.add(self)

    def timestamp(self, *, timeout: float | None = None) -> int:
        """Returns a timestamp above all that any client had received when this was called."""
        return self._wait(self._session.ask(1), timeout)

    def timestamps(self, count: int, *, timeout: float | None = None) -> range:
        """Returns consecutive timestamps, for work that waits now. Never keep one for later."""
        first = self._wait(self.request_timestamps(count), timeout)
        return range(first, first + count)

    def request_timestamps(self, count: int = 1) -> Future[int]:
        """Is `timestamps` without the wait, and gives the first. It has no deadline: cancel it.

        For asyncio, pass it to `asyncio.wrap_future`. Its callbacks must not block.
        """
        if not 1 <= operator.index(count) <= wire.MAX_COUNT:
            raise ValueError(f"ask for 1 to {wire.MAX_COUNT} timestamps, not {count}")
        return self._session.ask(operator.index(count))

    def locate(self, key: bytes, *, failed: Route | None = None,
               timeout: float | None = None) -> Route:
        """Returns the route to a key, usually from the agent's cache.

        If a storage node refuses a route or cannot be reached, pass that route as `failed`. The
        coordinator may not know better yet, so pause before each further try.
        """
        return self._wait(self.request_route(key, failed=failed), timeout)

    def request_route(self, key: bytes, *, failed: Route | None = None) -> Future[Route]:
        """Is to `locate` what `request_timestamps` is to `timestamps`."""
        return self._session.look_up(wire.lookup(wire.position_of(key), failed))

    def scan(self, start: bytes = b"", end: bytes = b"") -> Iterator[Route]:
        """Yields the routes of the keys from start up to end, or to the last if end is empty."""
        position = wire.position_of(start)
        limit = wire.position_of(end) if end else None
        while limit is None or position < limit:
            route = self._wait(self._session.look_up(wire.lookup(position, None)), None)
            yield route
            if not route.end:
                return
            position = route.end

    def hold(self, timestamp: int) -> Hold:
        """Asks garbage collection to spare a snapshot. Use the result in a `with` statement."""
        if not 0 < operator.index(timestamp) < 2**64:
            raise ValueError(f"{timestamp} is not a timestamp")
        hold = Hold(self._session, timestamp)
        self._session.hold(hold, timestamp)
        return hold

    def close(self) -> None:
        """Fails the waiting calls, and ends the holds."""
        self._session.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _wait(self, call: Future[_T], timeout: float | None) -> _T:
        timeout = self.timeout if timeout is None else timeout
        try:
            return call.result(timeout)
        except concurrent.futures.TimeoutError:
            raise TimeoutError(f"no answer within {timeout} s from the agent at "
                               f"{self._session.path}: {self._session.trouble}") from None
        finally:
            call.cancel()


class Hold:
    """Keeps the versions that a snapshot can see, until it is released."""

    def __init__(self, session: Session, timestamp: int) -> None:
        self._session = session
        self._process = os.getpid()
        self.timestamp = timestamp

    def release(self) -> None:
        """Does nothing the second time, or in the child of a fork."""
        if os.getpid() == self._process:
            self._session.release(self)

    def __enter__(self) -> Hold:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()


_clients: weakref.WeakSet[Client] = weakref.WeakSet()


def _renew_sessions() -> None:
    for client in _clients:
        client._session = client._session.after_fork()


os.register_at_fork(after_in_child=_renew_sessions)
