"""Checks fastlane.py against the published test vectors.

It also reads the fields that the client ignores, by the layouts in docs/fast-lane.md. It leaves out
the sealed datagrams and the proofs, because the standard library has neither AES-GCM nor SipHash.
"""

import io
import json
import pathlib
import struct
import unittest

import fastlane

ROOT = pathlib.Path(__file__).resolve().parents[2]
VECTORS = json.loads((ROOT / "client/fastlane/testdata/vectors.json").read_text())
CHECK_IN = 32


def decode_roster(body):
    names = ("flags", "cores", "interval_250us", "messages_per_s", "timestamps_per_s",
             "longest_wait_us")
    entries = []
    while body:
        length, *values = struct.unpack_from("<BBBBIII", body)
        entries.append({"address": body[16:16 + length].decode(), **dict(zip(names, values))})
        body = body[16 + length:]
    return entries


def decode_report(body):
    texts = {2: "name", 3: "zone", 4: "version"}
    numbers = {5: ("period_ms", "requests"),
               6: ("median_wait_us", "p99_wait_us", "longest_wait_us")}
    report = {}
    while body:
        tag, value, body = body[0], body[2:2 + body[1]], body[2 + body[1]:]
        if tag == 1:
            report["id"] = str(fastlane.decode_number(value))
        elif tag in texts:
            report[texts[tag]] = value.decode()
        elif tag in numbers:
            report.update(zip(numbers[tag], struct.unpack_from(f"<{len(numbers[tag])}I", value)))
        elif tag == 7:
            node, for_ms, ago_ms, calls = struct.unpack_from("<QIII", value)
            failing = {"node": str(node), "for_ms": for_ms, "ago_ms": ago_ms, "calls": calls}
            report.setdefault("failing", []).append(failing)
    return report


def decode_fields(frame):
    """Returns a frame's body in the form of a vector's "fields"."""
    body = frame.body
    fields = {}
    if frame.kind == fastlane.WELCOME:
        fields = {"cluster": str(fastlane.decode_number(body))}
    elif frame.kind == fastlane.ROSTER:
        fields = {"roster": decode_roster(body)}
    elif frame.kind == fastlane.ASK:
        fields = {"count": int.from_bytes(body[:4], "little"),
                  "delay_us": int.from_bytes(body[4:8], "little"),
                  "claim": body[8:].hex()}
    elif frame.kind == fastlane.ANSWER:
        fields = {"last": str(fastlane.decode_number(body)),
                  "interval_us": int.from_bytes(body[8:12], "little"),
                  "held_us": int.from_bytes(body[12:16], "little"),
                  "proof": body[16:].hex()}
    elif frame.kind == fastlane.GOODBYE:
        fields = {"reason": body.decode()}
    elif frame.kind == CHECK_IN:
        hold, place = struct.unpack_from("<QH", body)
        fields = {"hold": hold and str(hold), "roster_place": place,
                  "report": decode_report(body[10:])}
    return {name: value for name, value in fields.items() if value}


class VectorTest(unittest.TestCase):
    def test_opening(self):
        self.assertEqual(VECTORS["version"], fastlane.VERSION)
        hello = fastlane.Frame(fastlane.HELLO, 0, 0, b"")
        self.assertEqual((fastlane.MAGIC + fastlane.encode_frame(hello)).hex(), VECTORS["opening"])

    def test_frames(self):
        self.assertTrue(VECTORS["frames"])
        for vector in VECTORS["frames"]:
            with self.subTest(vector["name"]):
                datagram = bytes.fromhex(vector.get("datagram", ""))
                stream = bytes.fromhex(vector.get("stream", ""))
                stream = stream or struct.pack("<H", len(datagram)) + datagram
                frame = fastlane.read_frame(io.BytesIO(stream).read)
                header = (vector["kind"], int(vector["session"]), int(vector["serial"]))
                self.assertEqual(frame[:3], header)
                self.assertEqual(decode_fields(frame), vector["fields"])
                self.assertEqual(fastlane.encode_frame(frame), stream)
                if datagram:
                    self.assertEqual(datagram, stream[2:])
                if list(vector["fields"]) == ["count"]:
                    self.assertEqual(fastlane.encode_ask(vector["fields"]["count"]), frame.body)

    def test_timestamps(self):
        for vector in VECTORS["timestamps"]:
            parts = fastlane.split_timestamp(int(vector["timestamp"]))
            self.assertEqual(parts, (vector["unix_ms"], vector["counter"]))

    def test_keys(self):
        for vector in VECTORS["keys"]:
            key = bytes.fromhex(vector["key"])
            groups = [key[at:at + 8] for at in range(0, len(key) + 1, 8)]
            position = b"".join(g.ljust(8, b"\0") + bytes([0xFF - (8 - len(g))]) for g in groups)
            self.assertEqual(position.hex(), vector["position"])


if __name__ == "__main__":
    unittest.main()
