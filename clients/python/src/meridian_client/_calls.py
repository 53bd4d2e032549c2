"""What callers hand to the session's thread, and how that thread answers them.

A signal handler can raise on a caller's thread between any two steps, and leave any lock taken. So
the session's thread never waits for a lock that a caller can take. It can be interrupted too, by a
lack of memory, and then answers the call again. So a second answer is harmless.
"""

from __future__ import annotations

import _thread
import contextlib
import threading
import weakref
from concurrent.futures import Future, InvalidStateError
from typing import Callable, Union

from ._wire import Lookup, MeridianError, Route

Request = Union[int, Lookup]
"""A count of timestamps, or a lookup."""

Outcome = Union[int, Route, MeridianError]


class Snapshot:
    """A timestamp that is held."""

    def __init__(self, timestamp: int) -> None:
        self.timestamp = timestamp
        self.is_wanted = True


class Call:
    """A request that waits for its outcome."""

    def __init__(self, request: Request) -> None:
        self.request = request
        self.is_wanted = True

    def settle(self, outcome: Outcome) -> None:
        raise NotImplementedError


class BlockingCall(Call):
    """A call whose thread waits for a plain lock, which the session's thread only releases."""

    def __init__(self, request: Request) -> None:
        super().__init__(request)
        self._outcome: Outcome | None = None
        self._unsettled = threading.Lock()
        self._unsettled.acquire()

    def settle(self, outcome: Outcome) -> None:
        self._outcome = outcome
        if self._unsettled.locked():
            self._unsettled.release()

    def wait(self, seconds: float | None) -> Outcome | None:
        """Returns None if no outcome has come in time. Without seconds, there is no limit."""
        limit = -1 if seconds is None else min(max(seconds, 0), threading.TIMEOUT_MAX)
        self._unsettled.acquire(timeout=limit)
        return self._outcome


class FutureCall(Call):
    """A call whose outcome goes into a Future."""

    def __init__(self, request: Request, withdraw: Callable[[Call], None]) -> None:
        super().__init__(request)
        self.future: Future = Future()
        # The Future keeps its callbacks, and a cycle would keep each call until a collection.
        reference = weakref.ref(self)

        def withdraw_if_cancelled(future: Future) -> None:
            if future.cancelled() and (call := reference()):
                withdraw(call)

        self.future.add_done_callback(withdraw_if_cancelled)

    def settle(self, outcome: Outcome) -> None:
        # Every method of a Future takes this lock, and an interrupted one can keep it for good.
        if _is_free(self.future._condition):
            self._set(outcome)
        else:
            _thread.start_new_thread(self._set, (outcome,))

    def _set(self, outcome: Outcome) -> None:
        # If the caller has given up, the timestamps go unused.
        with contextlib.suppress(InvalidStateError):
            if isinstance(outcome, MeridianError):
                self.future.set_exception(outcome)
            else:
                self.future.set_result(outcome)


def _is_free(lock: threading.Condition) -> bool:
    return lock.acquire(False) and lock.release() is None
