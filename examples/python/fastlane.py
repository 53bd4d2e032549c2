#!/usr/bin/env python3
"""A small client for Meridian's fast lane, which docs/fast-lane.md describes.

A gateway should use clients/python instead, which gets through a failover far sooner.

This shows the least that a correct client must do, with Python's standard library alone. It has
one request in flight, over TCP, and moves to the next address when an answer is late. It leaves out
datagrams, batching and hedging, which only make a client faster. With TLS it talks only to members:
a relay's answers need proofs, and the standard library has no SipHash with which to check them.
It does not follow revocations, and a client must not be shared across a fork.

Each line of input is a number of timestamps. The output is the first and the last of them:

    echo 5 | python3 fastlane.py 127.0.0.1:2379
    echo 5 | python3 fastlane.py --certs certs/gateway-1 10.0.0.1:2379 10.0.0.2:2379
"""

import argparse
import os
import random
import socket
import ssl
import struct
import sys
import time
from collections import Counter, namedtuple

MAGIC = b"MRFL"
VERSION = 2
HELLO, WELCOME, CHECK, ROSTER, ASK, ANSWER, GOODBYE = 1, 2, 3, 4, 7, 8, 11
MAX_COUNT = 2**18 - 1

HEADER = struct.Struct("<BBQQ")  # Version, kind, session and serial.
CHECK_EVERY_SECONDS = 5
ATTEMPT_SECONDS = 0.5

Frame = namedtuple("Frame", "kind session serial body")


class ProtocolError(Exception):
    """This frontend cannot be used, though another may be."""


class WentBack(Exception):
    """The cluster gave a timestamp that is not new. It has lost its state, and must be stopped."""


def encode_frame(frame):
    """Returns a frame as it travels on a connection. A datagram lacks the first two bytes."""
    packed = HEADER.pack(VERSION, frame.kind, frame.session, frame.serial) + frame.body
    return struct.pack("<H", len(packed)) + packed


def read_frame(read):
    """Reads one frame, with a function that returns exactly as many bytes as it is asked for."""
    start = read(3)
    if start == b"HTT":
        raise ProtocolError("it refused us in HTTP: check the address, and whether it needs TLS")
    size, version = struct.unpack("<HB", start)
    if version != VERSION or size < HEADER.size:
        raise ProtocolError(f"it does not speak version {VERSION} of the fast lane")
    packed = start[2:] + read(size - 1)
    _, kind, session, serial = HEADER.unpack_from(packed)
    return Frame(kind, session, serial, packed[HEADER.size:])


def encode_ask(count):
    return struct.pack("<I", count)


def decode_number(body):
    """Returns the cluster's ID from a Welcome, or the last timestamp from an Answer."""
    if len(body) < 8:
        raise ProtocolError("it sent a frame that is too short")
    return struct.unpack_from("<Q", body)[0]


def split_timestamp(timestamp):
    """Returns the Unix time in milliseconds, and the counter within that millisecond."""
    return timestamp >> 18, timestamp & MAX_COUNT


def load_certificates(directory):
    """Returns the TLS settings for a directory that `meridian cert issue` wrote."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(os.path.join(directory, "ca.crt"))
    context.load_cert_chain(os.path.join(directory, "tls.crt"), os.path.join(directory, "tls.key"))
    return context


class Session:
    """One connection to one frontend."""

    def __init__(self, address, tls):
        host, _, port = address.rpartition(":")
        host = host.strip("[]")
        self.id = 0
        self.serial = 0
        self.checked_at = time.monotonic()
        self.socket = socket.create_connection((host, int(port)), ATTEMPT_SECONDS)
        try:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if tls:
                self.socket = tls.wrap_socket(self.socket, server_hostname=host)
                self._require_member()
            self.socket.sendall(MAGIC + encode_frame(Frame(HELLO, 0, 0, b"")))
            welcome = self._receive()
            if welcome.kind != WELCOME:
                raise ProtocolError("it sent no Welcome")
            self.id = welcome.session
            self.cluster = decode_number(welcome.body)
        except BaseException:
            self.close()
            raise

    def ask(self, count):
        """Returns the last of count consecutive timestamps."""
        # A frontend ends a session after 15 s without a Check. If this client is idle for that
        # long, its next request finds the connection closed, and opens another.
        if time.monotonic() - self.checked_at > CHECK_EVERY_SECONDS:
            self.checked_at = time.monotonic()
            self.socket.sendall(encode_frame(Frame(CHECK, self.id, 0, b"")))
        # Each request has a new serial, and only the answer with that serial will do. An earlier
        # answer may be older than a timestamp that some other client already has.
        self.serial += 1
        self.socket.sendall(encode_frame(Frame(ASK, self.id, self.serial, encode_ask(count))))
        while True:
            frame = self._receive()
            if (frame.kind, frame.session, frame.serial) == (ANSWER, self.id, self.serial):
                return decode_number(frame.body)

    def close(self):
        self.socket.close()

    def _require_member(self):
        subject = [field for part in self.socket.getpeercert()["subject"] for field in part]
        roles = [value for name, value in subject if name == "organizationalUnitName"]
        if roles != ["member"]:
            raise ProtocolError("it is not a member, and this client cannot check proofs")

    def _receive(self):
        frame = read_frame(self._read)
        if frame.kind == GOODBYE:
            raise ProtocolError(frame.body.decode(errors="replace"))
        return frame

    def _read(self, size):
        data = b""
        while len(data) < size:
            more = self.socket.recv(size - len(data))
            if not more:
                raise ConnectionError("it closed the connection")
            data += more
        return data


class Client:
    """Gets timestamps from any of several frontends. It is for one thread at a time."""

    def __init__(self, addresses, tls=None):
        self.addresses = list(addresses)
        self.tls = tls
        self.session = None
        self.cluster = None
        self.highest = 0

    def timestamps(self, count=1, timeout=30):
        """Returns a range of new timestamps. Use them now, and never keep one for later."""
        if not 1 <= count <= MAX_COUNT:
            raise ValueError(f"ask for 1 to {MAX_COUNT} timestamps, not {count}")
        last = self._ask_with_retries(count, time.monotonic() + timeout)
        first = last - count + 1
        if first <= self.highest:
            raise WentBack(f"got {first} after {self.highest}")
        self.highest = last
        return range(first, last + 1)

    def close(self):
        if self.session:
            self.session.close()
            self.session = None

    def _choose_cluster(self):
        """Addresses are reused, so another cluster may answer at some of them."""
        votes = Counter()
        for address in self.addresses:
            try:
                session = Session(address, self.tls)
            except (OSError, ProtocolError) as error:
                failure = error
                continue
            session.close()
            votes[session.cluster] += 1
        if not votes:
            raise failure
        cluster, count = votes.most_common(1)[0]
        if len(votes) > 1 and 2 * count <= len(self.addresses):
            raise ProtocolError("the addresses name several clusters, and none at most of them")
        return cluster

    def _ask_with_retries(self, count, deadline):
        pause = 0.01
        while True:
            address = self.addresses[0]
            try:
                self.cluster = self.cluster or self._choose_cluster()
                self.session = self.session or Session(address, self.tls)
                if self.session.cluster != self.cluster:
                    raise ProtocolError("it belongs to another cluster")
                return self.session.ask(count)
            except (OSError, ProtocolError) as error:
                # A frontend says nothing while it has no leader, so a timeout is an ordinary event.
                self.close()
                self.addresses.append(self.addresses.pop(0))
                if time.monotonic() > deadline:
                    raise TimeoutError(f"no timestamps; last, at {address}: {error}") from error
            time.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 0.25)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--certs", metavar="DIR", help="a certificate directory, for mutual TLS")
    parser.add_argument("--timeout", type=float, default=30, metavar="SECONDS")
    args = parser.parse_args()
    client = Client(args.addresses, load_certificates(args.certs) if args.certs else None)
    try:
        for line in sys.stdin:
            timestamps = client.timestamps(int(line), args.timeout)
            print(timestamps[0], timestamps[-1], flush=True)
    except (TimeoutError, ValueError, WentBack) as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
