package io.github.ledgerline.meridian;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One of the agent's frames, which docs/agent.md specifies. */
record Frame(int kind, long serial, byte[] body) {
  static final int HELLO = 1;
  static final int WELCOME = 2;
  static final int CHECK = 3;
  static final int ROSTER = 4;
  static final int ASK = 7;
  static final int ANSWER = 8;
  static final int GOODBYE = 11;
  static final int RESULT = 17;
  static final int CANCEL = 18;
  static final int LOOKUP = 24;
  static final int STALE = 64;

  static final int MAX_BYTES = 2 + 0xFFFF;

  private static final byte VERSION = 2;
  /** The version, kind, session and serial, which a frame's length counts. */
  private static final int HEADER_BYTES = 18;

  private static final int MAX_POSITION_BYTES = 60_000;

  Frame(int kind, long serial) {
    this(kind, serial, new byte[0]);
  }

  static Frame ask(long serial, int count) {
    ByteBuffer body = ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(count);
    return new Frame(ASK, serial, body.array());
  }

  /** Returns a Lookup, or a Stale unless {@code failed} is null. */
  static Frame lookup(long serial, byte[] position, Route failed) {
    if (position.length > MAX_POSITION_BYTES) {
      throw new IllegalArgumentException(
          "that key is too long: Meridian stores keys of up to 8 KiB");
    }
    var body = new ByteArrayOutputStream();
    writeVarint(body, position.length);
    body.writeBytes(position);
    if (failed != null) {
      writeVarint(body, failed.range());
      writeVarint(body, failed.version());
      writeVarint(body, failed.confVersion());
      writeVarint(body, failed.leader().node());
    }
    return new Frame(failed == null ? LOOKUP : STALE, serial, body.toByteArray());
  }

  /** Appends the frame to a little-endian buffer. */
  void putInto(ByteBuffer out) {
    out.putShort((short) (HEADER_BYTES + body.length)).put(VERSION).put((byte) kind);
    out.putLong(0).putLong(serial).put(body);
  }

  /** Takes a frame from a little-endian buffer, or returns null if that has no whole one. */
  static Frame takeFrom(ByteBuffer in) throws MeridianException {
    if (in.remaining() < 3) {
      return null;
    }
    int length = Short.toUnsignedInt(in.getShort(in.position()));
    if (in.get(in.position() + 2) != VERSION || length < HEADER_BYTES) {
      throw new MeridianException("what listens there is not a Meridian agent");
    }
    if (in.remaining() < 2 + length) {
      return null;
    }
    int kind = Byte.toUnsignedInt(in.get(in.position() + 3));
    long serial = in.position(in.position() + 12).getLong();
    byte[] body = new byte[length - HEADER_BYTES];
    in.get(body);
    return new Frame(kind, serial, body);
  }

  /** Reads a Welcome or an Answer. */
  long number() {
    return ByteBuffer.wrap(body).order(LITTLE_ENDIAN).getLong();
  }

  /** Reads the outcome of a lookup. */
  static Route route(long cluster, byte[] outcome) throws MeridianException {
    var in = ByteBuffer.wrap(outcome);
    if (in.get() != 0) {
      throw new MeridianException(UTF_8.decode(in).toString());
    }
    return new Route(
        cluster, varint(in), varint(in), varint(in), string(in), string(in), replicas(in));
  }

  private static List<Route.Replica> replicas(ByteBuffer in) {
    var replicas = new ArrayList<Route.Replica>();
    for (long left = varint(in); left > 0; left--) {
      replicas.add(new Route.Replica(varint(in), varint(in), new String(string(in), UTF_8)));
    }
    return List.copyOf(replicas);
  }

  private static byte[] string(ByteBuffer in) {
    int length = Math.toIntExact(varint(in));
    byte[] string = new byte[in.slice(in.position(), length).remaining()]; // This checks it.
    in.get(string);
    return string;
  }

  private static long varint(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static void writeVarint(ByteArrayOutputStream out, long value) {
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      out.write((int) value | 0x80);
    }
    out.write((int) value);
  }
}
