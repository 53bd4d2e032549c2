"""One connection to the agent, which only the process that has made it may use."""

from __future__ import annotations

import contextlib
import os
import selectors
import socket
from typing import Iterator

from . import _wire as wire


class Forked(Exception):
    """The session's thread has lived on in the child of a fork, as gevent's threads do."""


class Bell:
    """A pipe by which callers wake the session's thread.

    It is closed only once nobody refers to it. Otherwise a caller might write to a descriptor whose
    number had meanwhile been given to another file.
    """

    _ends: tuple[int, ...] = ()

    def __init__(self) -> None:
        self._ends = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def fileno(self) -> int:
        return self._ends[0]

    def ring(self) -> None:
        # A full pipe is ringing already.
        with contextlib.suppress(BlockingIOError):
            os.write(self._ends[1], b"\0")

    def silence(self) -> None:
        os.read(self._ends[0], 4096)

    def __del__(self, close=os.close) -> None:  # At the interpreter's exit, `os` may be gone.
        for end in self._ends:
            close(end)


class Connection:
    """A socket that never blocks, with a bell that ends the wait for its frames."""

    def __init__(self, path: str) -> None:
        self._process = os.getpid()
        self._received = bytearray()
        self.bell = Bell()
        with contextlib.ExitStack() as opened:
            self._socket = opened.enter_context(socket.socket(socket.AF_UNIX))
            self._socket.setblocking(False)
            self._socket.connect(path)
            self._selector = opened.enter_context(selectors.DefaultSelector())
            self._selector.register(self._socket, selectors.EVENT_READ)
            self._selector.register(self.bell, selectors.EVENT_READ)
            self._opened = opened.pop_all()

    def send(self, frames: bytes | bytearray) -> None:
        self._check_process()
        # An agent that refuses us may have closed its end already. Its reason can still be read.
        with contextlib.suppress(BrokenPipeError):
            if self._socket.send(frames, socket.MSG_NOSIGNAL) < len(frames):
                raise ConnectionError("the agent does not read")

    def wait(self) -> None:
        """Returns once the bell has rung, or bytes have arrived."""
        for ready, _ in self._selector.select():
            self._check_process()
            if ready.fileobj is self.bell:
                self.bell.silence()
            elif more := self._socket.recv(1 << 16):
                self._received += more
            else:
                raise ConnectionError("the connection has ended")

    def frames(self) -> Iterator[tuple[int, int, bytes]]:
        """Yields the whole frames that have arrived."""
        while frame := wire.take_frame(self._received):
            self._check_process()
            yield frame

    def close(self) -> None:
        with self._opened, contextlib.suppress(OSError):
            if os.getpid() == self._process:
                # The child of a fork in C may have a copy, which would keep our holds alive.
                self._socket.shutdown(socket.SHUT_RDWR)

    def disown(self) -> None:
        """Lets go of the parent's socket, in the child of a fork.

        The descriptor stays open, on the null device, since gevent may still be watching it.
        """
        with contextlib.suppress(OSError), open(os.devnull, "rb") as nothing:
            os.dup2(nothing.fileno(), self._socket.fileno(), inheritable=False)

    def _check_process(self) -> None:
        if os.getpid() != self._process:
            raise Forked
