"""Plays one mishap, which its argument names, on the Python client. See mishaps_test.go."""

import sys

if sys.argv[1].startswith("gevent"):
    from gevent import monkey
    monkey.patch_all()

import contextlib
import ctypes
import gc
import itertools
import os
import resource
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import FrameType
from typing import Any, Callable

from meridian_client import Client, MeridianError

PATIENCE_SECONDS = 60
client = Client(timeout=PATIENCE_SECONDS)


class Mishap(MemoryError):
    pass


class Tripwire:
    """A trace function that raises at a given line. It counts the files whose paths have a word."""

    def __init__(self, line: int, word: str) -> None:
        self.lines_left = line
        self.word = word

    def __call__(self, frame: FrameType, event: str, _: object) -> "Tripwire":
        file = frame.f_code.co_filename
        if event == "line" and self.word in file and file != __file__:
            self.lines_left -= 1
            if self.lines_left == 0:
                raise Mishap
        return self


def report(run: range) -> None:
    os.write(1, b"%d %d\n" % (run[0], run[-1]))


def check(tried: Client) -> None:
    """Uses another thread, since a lock that a thread has left taken may still admit that one."""
    with ThreadPoolExecutor(1) as elsewhere:
        report(elsewhere.submit(tried.timestamps, 3).result(PATIENCE_SECONDS))
        elsewhere.submit(tried.locate, b"key").result(PATIENCE_SECONDS)


def hold_and_wait() -> None:
    with client.hold(7):
        os.write(1, b"holding\n")
        while os.path.exists(os.environ["KEEP_HOLDING"]):
            time.sleep(0.01)


def give_up(tried: Client) -> None:
    with contextlib.suppress(TimeoutError):
        tried.locate(b"stuck", timeout=0.002)


def interrupts() -> None:
    """Raises at each line of each kind of call, as a signal's handler can."""
    calls: list[Callable[[Client], object]] = [
        Client.timestamp,
        lambda c: c.timestamps(10),
        lambda c: c.locate(b"key"),
        lambda c: c.request_timestamps(5).result(),
        lambda c: c.request_route(b"key").cancel(),
        lambda c: c.hold(9).release(),
    ]
    for call, is_new in itertools.product(calls, [False, True]):
        for line in itertools.count(1):
            tried = Client(timeout=PATIENCE_SECONDS) if is_new else client
            tripwire = Tripwire(line, "")
            with contextlib.suppress(Mishap, RuntimeError):
                sys.settrace(tripwire)
                call(tried)
                sys.settrace(None)
            check(tried)
            if is_new:
                tried.close()
            if tripwire.lines_left > 0:
                break
    hold_and_wait()


def on_own_thread(function: Callable[[], Any]) -> None:
    """Runs a function on the client's thread, as the callback of a lookup."""
    caller = threading.get_ident()
    has_run = threading.Event()

    def callback(_: object) -> None:
        if threading.get_ident() != caller:
            function()
            has_run.set()

    while not has_run.is_set():
        call = client.request_route(b"key")
        call.add_done_callback(callback)
        call.result(PATIENCE_SECONDS)
        has_run.wait(0.05)


def memory() -> None:
    """Raises at each line that the client's own thread runs, as a lack of memory can."""
    def trace(tripwire: Tripwire) -> None:
        sys.settrace(tripwire)
        frame = sys._getframe()
        while frame := frame.f_back:
            frame.f_trace = tripwire

    for line in range(1, 400):
        tripwire = Tripwire(line, "meridian_client")
        on_own_thread(lambda: trace(tripwire))
        while tripwire.lines_left > 0:
            with client.hold(9):
                first = client.request_timestamps(2)
                report(client.timestamps(3))
                give_up(client)
                client.locate(b"key")
                report(range(first.result(PATIENCE_SECONDS), first.result() + 2))
    hold_and_wait()


def finalizers() -> None:
    """Calls the client from finalizers, until a hundred have run on the client's own thread."""
    caller = threading.get_ident()
    outcomes: list[object] = []

    class Transaction:
        def __init__(self) -> None:
            self.cycle = self

        def __del__(self) -> None:
            if threading.get_ident() != caller:
                try:
                    outcomes.append(client.timestamps(2, timeout=PATIENCE_SECONDS / 2))
                except Exception as error:
                    outcomes.append(error)

    gc.set_threshold(5)
    while len(outcomes) < 100 and all(isinstance(run, range) for run in outcomes):
        call = client.request_timestamps()
        Transaction()
        call.result(PATIENCE_SECONDS)
    gc.disable()
    for run in outcomes[:]:
        assert isinstance(run, range), run
        report(run)
    hold_and_wait()


def shortages() -> None:
    """Makes the first calls while no thread can start, and then while no file can be opened."""
    threading.stack_size(1 << 50)
    try:
        client.timestamp()
    except MeridianError as error:
        assert "thread" in str(error), error
    else:
        raise AssertionError("a thread has started")
    threading.stack_size(0)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    waiting = client.request_timestamps()
    while True:
        try:
            client.timestamp(timeout=0.01)
        except TimeoutError as error:
            if "Too many open files" in str(error):
                break
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    waiting.result(PATIENCE_SECONDS)
    check(client)
    # Python 3.12.1 starts no thread once the main one has returned. The idle client loses its
    # connection here, since the agent ends a session at a frame that it does not know.
    threading.stack_size(1 << 50)
    client._session()._connection.send(b"\x12\0\x02\xff" + bytes(16))
    time.sleep(0.2)
    for _ in range(3):
        with contextlib.suppress(MeridianError):  # The agent's reason fails any waiting call.
            client.timestamp()
    client.timestamp()
    hold_and_wait()


def fork_in_c() -> None:
    """Forks without Python's hooks. Parent and child then ask for runs of different lengths."""
    client.timestamp()
    time.sleep(0.2)  # Such a fork needs every other thread to be idle.
    child = ctypes.PyDLL(None).fork()
    for _ in range(300):
        report(client.timestamps(10 if child else 1))
    if not child:
        client.close()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0, "the child has failed"
    hold_and_wait()


def dead_parent() -> None:
    """Dies while it holds 5. Its child of a fork in C has a copy of the connection."""
    client.hold(5)
    report(client.timestamps(1))
    time.sleep(0.2)  # Such a fork needs every other thread to be idle.
    if ctypes.PyDLL(None).fork():
        os._exit(0)
    hold_and_wait()


def gevent() -> None:
    """Forks while it holds 5. The child, in which the client's greenlet lives on, must not."""
    with client.hold(5):
        report(client.timestamps(1))
        child = os.fork()
        for _ in range(100):
            report(client.timestamps(10 if child else 1))
    while not child and os.path.exists(os.environ["KEEP_HOLDING"]):
        client.timestamp()
        time.sleep(0.01)
    if not child:
        os._exit(0)
    hold_and_wait()
    assert os.waitpid(child, 0)[1] == 0, "the child has failed"


def gevent_waiting() -> None:
    """Forks while other greenlets' calls have been answered, and have yet to return."""
    parent = os.getpid()

    def ask(forks: bool) -> None:
        with contextlib.suppress(MeridianError):
            report(client.timestamps(1))
        if forks and os.getpid() == parent and not os.fork():
            time.sleep(0.05)
            os._exit(0)

    client.timestamp()
    for _ in range(10):
        callers = [threading.Thread(target=ask, args=[n == 0]) for n in range(8)]
        for caller in callers:
            caller.start()
        for caller in callers:
            caller.join()
        while os.getpid() != parent:
            time.sleep(1)  # The child's forking greenlet ends it.
        os.wait()
    hold_and_wait()


globals()[sys.argv[1]]()
