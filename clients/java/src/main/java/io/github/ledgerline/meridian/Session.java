package io.github.ledgerline.meridian;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The calls that wait, and the connection that serves them.
 *
 * <p>Callers write their own requests, and one thread connects and reads. An Answer goes only to
 * the calls that were in its Ask, which keeps Meridian's promise on the order of timestamps. The
 * agent has no state, so whatever is open when a connection ends is simply sent again on the next.
 *
 * <p>Completing a future runs its caller's code, so that is never done under the lock.
 *
 * <p>The heap can run out at any allocation, on any thread. So a call leaves one collection only
 * after it has entered the next, or has been answered. After any failure the connection ends, and
 * the next one begins again from the calls that are not done.
 */
final class Session {
  // These bound what is open at the agent, so that it all fits into the socket's buffer and a write
  // never has to block. Further calls gather here, and those for timestamps then share one Ask.
  private static final int MAX_ASKS = 32;
  private static final int MAX_LOOKUPS = 32;
  private static final int MAX_LOOKUP_BYTES = 32 << 10;
  private static final int MAX_WAITING = 1 << 17;
  private static final long RECONNECT_MILLIS = 5;
  /** On a full heap, a caller whose write has failed may be unable even to wake the reader. */
  private static final long SPOILED_CHECK_MILLIS = 100;
  /** A constant field is made with its class, so using this needs no memory. */
  private static final String SHORT_OF_MEMORY = "the client's own thread has been short of memory";

  private record Call(int count, CompletableFuture<Long> first) {}

  /** The floor is the highest timestamp that had been received when the Ask was sent. */
  private record Ask(List<Call> calls, int total, long floor) {}

  private record Lookup(
      Frame request, ByteArrayOutputStream outcome, CompletableFuture<Route> route) {}

  static {
    // A class is read from its file at its first use. If the process has no descriptor to spare
    // just then, the JVM remembers that failure for good. So all are loaded beforehand.
    List.of(Session.class, Frame.class, Route.class, Hold.class, MeridianException.class)
        .forEach(Class::getNestMembers);
  }

  private final Path path;
  private final Thread reader = new Thread(this::run, "meridian");
  private final ByteBuffer in = ByteBuffer.allocateDirect(Frame.MAX_BYTES).order(LITTLE_ENDIAN);
  /** What a call that times out was waiting for. */
  private volatile String trouble = "it has not answered";

  // The session's monitor guards the rest. The channel is null until the agent's Welcome.
  private SocketChannel channel;
  private final ByteBuffer out = ByteBuffer.allocateDirect(128 << 10).order(LITTLE_ENDIAN);
  /** Says that requests may have been entered as open, and not written. */
  private boolean isSpoiled;

  private boolean isClosed;
  private long cluster;
  private long highest;
  private long lastSerial;
  // These two have yet to be sent, and the next two are open, by serial.
  private final Set<Call> gathered = new LinkedHashSet<>();
  private final Set<Lookup> queued = new LinkedHashSet<>();
  private final Map<Long, Ask> asks = new HashMap<>();
  private final Map<Long, Lookup> lookups = new HashMap<>();
  /** The number of holds on each timestamp. */
  private final TreeMap<Long, Integer> holds = new TreeMap<>();

  private long reported;
  private boolean isChecking;

  Session(Path path) {
    this.path = path;
    reader.setDaemon(true);
    reader.start();
  }

  CompletableFuture<Long> ask(int count) {
    var call = new Call(count, new CompletableFuture<>());
    return add(gathered, call, call.first);
  }

  synchronized CompletableFuture<Route> lookUp(byte[] position, Route failed) {
    Frame request = Frame.lookup(++lastSerial, position, failed);
    var lookup = new Lookup(request, new ByteArrayOutputStream(), new CompletableFuture<>());
    return add(queued, lookup, lookup.route);
  }

  synchronized void countHolds(long timestamp, int change) {
    holds.merge(timestamp, change, (held, added) -> held + added == 0 ? null : held + added);
    flush();
  }

  MeridianException timedOut(Duration after) {
    return new MeridianException.Timeout(
        "no answer within " + after.toMillis() + " ms from the agent at " + path + ": " + trouble);
  }

  void close() {
    synchronized (this) {
      isClosed = true;
    }
    failAll("the client is closed");
    reader.interrupt();
  }

  private synchronized <C, T> CompletableFuture<T> add(
      Set<C> waiting, C call, CompletableFuture<T> result) {
    if (isClosed || waiting.size() >= MAX_WAITING) {
      String full = "too many calls are waiting: is the agent or the cluster down?";
      return CompletableFuture.failedFuture(
          new MeridianException(isClosed ? "the client is closed" : full));
    }
    result.exceptionally(gaveUp -> withdraw(call));
    waiting.add(call);
    flush();
    return result;
  }

  private synchronized <T> T withdraw(Object call) {
    gathered.remove(call);
    queued.remove(call);
    if (call instanceof Lookup lookup && lookups.containsKey(lookup.request.serial())) {
      new Frame(Frame.CANCEL, lookup.request.serial()).putInto(out);
      flush();
    }
    return null;
  }

  /** The channel does not block, so a caller's interrupt cannot close it. */
  private synchronized void flush() {
    if (channel == null || isSpoiled) {
      out.clear();
      return;
    }
    isSpoiled = true;
    try {
      putRequests();
      if (out.flip().hasRemaining()) {
        channel.write(out);
      }
      isSpoiled = out.hasRemaining();
    } catch (IOException | RuntimeException | Error halfDone) {
      // The reader finds the connection spoiled, and makes another.
    }
    out.clear();
  }

  private void putRequests() {
    long oldest = holds.isEmpty() ? 0 : holds.firstKey();
    if (oldest != reported && !isChecking) {
      reported = oldest;
      isChecking = true;
      new Frame(Frame.CHECK, oldest).putInto(out);
    }
    while (!gathered.isEmpty() && asks.size() < MAX_ASKS) {
      putAsk();
    }
    while (!queued.isEmpty() && hasRoomForLookup()) {
      Lookup lookup = queued.iterator().next();
      lookups.put(lookup.request.serial(), lookup);
      queued.remove(lookup);
      lookup.request.putInto(out);
    }
  }

  private void putAsk() {
    var calls = new ArrayList<Call>();
    int total = 0;
    for (Call call : gathered) {
      if (total + call.count > MeridianClient.MAX_COUNT) {
        break;
      }
      total += call.count;
      calls.add(call);
    }
    asks.put(++lastSerial, new Ask(calls, total, highest));
    calls.forEach(gathered::remove);
    Frame.ask(lastSerial, total).putInto(out);
  }

  private boolean hasRoomForLookup() {
    int openBytes = 0;
    for (Lookup lookup : lookups.values()) {
      openBytes += lookup.request.body().length;
    }
    return lookups.size() < MAX_LOOKUPS && openBytes < MAX_LOOKUP_BYTES;
  }

  /** Makes all that was open wait to be sent again. */
  private synchronized void takeBack() {
    channel = null;
    isSpoiled = false;
    out.clear();
    isChecking = false;
    reported = 0;
    asks.values().forEach(ask -> gathered.addAll(ask.calls));
    asks.clear();
    lookups.values().forEach(lookup -> lookup.outcome.reset());
    queued.addAll(lookups.values());
    lookups.clear();
    gathered.removeIf(call -> call.first.isDone());
    queued.removeIf(lookup -> lookup.route.isDone());
  }

  private void failAll(String why) {
    var failed = new ArrayList<CompletableFuture<?>>();
    synchronized (this) {
      takeBack();
      gathered.forEach(call -> failed.add(call.first));
      queued.forEach(lookup -> failed.add(lookup.route));
    }
    failed.forEach(result -> result.completeExceptionally(new MeridianException(why)));
  }

  private synchronized boolean isSpoiled() {
    return isSpoiled;
  }

  private synchronized boolean isClosed() {
    return isClosed;
  }

  private void run() {
    while (!isClosed()) {
      try {
        tryToServe();
      } catch (RuntimeException | Error passing) {
        trouble = SHORT_OF_MEMORY;
      }
      try {
        Thread.sleep(RECONNECT_MILLIS);
      } catch (InterruptedException | OutOfMemoryError interrupted) {
        // The loop's condition decides, since a caller's callback may have interrupted this thread.
      }
    }
  }

  private void tryToServe() {
    takeBack();
    try (var selector = Selector.open();
        var connection = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      serve(connection, selector);
    } catch (MeridianException refusal) {
      failAll(path + ": " + refusal.getMessage());
    } catch (IOException ended) {
      trouble = ended.getMessage() + ": is `meridian agent` running?";
    } catch (BufferUnderflowException | IndexOutOfBoundsException | InvalidPathException bad) {
      failAll(path + ": cannot talk to the agent: " + bad);
    }
  }

  private void serve(SocketChannel connection, Selector selector) throws IOException {
    trouble = "it has not reached the cluster yet: see its log";
    connection.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    new Frame(Frame.HELLO, 0).putInto(in.clear().put("MRFL".getBytes(UTF_8)));
    try {
      connection.write(in.flip());
    } catch (IOException refused) {
      // An agent that refuses us may have closed its end already. Its reason can still be read.
    }
    for (in.clear(); !Thread.currentThread().isInterrupted(); in.compact()) {
      selector.select(key -> {}, SPOILED_CHECK_MILLIS);
      int readBytes = connection.read(in);
      if (readBytes < 0) {
        throw new EOFException("the connection ended");
      }
      in.flip();
      for (Frame frame = Frame.takeFrom(in); frame != null; frame = Frame.takeFrom(in)) {
        take(connection, frame);
      }
      flush();
      // An agent's last frames may give its reason for a failed write, so they are read first.
      if (readBytes == 0 && isSpoiled()) {
        throw new IOException("a write has failed");
      }
    }
  }

  private void take(SocketChannel connection, Frame frame) throws MeridianException {
    switch (frame.kind()) {
      case Frame.ANSWER -> takeAnswer(frame.serial(), frame.number());
      case Frame.RESULT -> takeResult(frame.serial(), frame.body());
      case Frame.WELCOME -> takeWelcome(connection, frame.number());
      case Frame.ROSTER -> takeRoster();
      case Frame.GOODBYE -> throw new MeridianException(new String(frame.body(), UTF_8));
      default -> {} // A later agent may say more.
    }
  }

  private synchronized void takeWelcome(SocketChannel connection, long served)
      throws MeridianException {
    if (cluster != 0 && cluster != served) {
      throw new MeridianException(
          "the agent now serves cluster %s, not %s: check its --addr"
              .formatted(Long.toUnsignedString(served), Long.toUnsignedString(cluster)));
    }
    cluster = served;
    channel = connection;
    trouble = "the cluster has not answered it: see `meridian status`";
  }

  private synchronized void takeRoster() {
    isChecking = false;
  }

  private void takeAnswer(long serial, long last) {
    Ask ask;
    synchronized (this) {
      ask = asks.get(serial);
      highest = Math.max(highest, last);
    }
    if (ask == null) {
      return;
    }
    long first = last - ask.total + 1;
    long next = first;
    for (Call call : ask.calls) {
      if (first > ask.floor) {
        call.first.complete(next);
      } else {
        String why = "time went back from %d to %d: the cluster may have lost its state";
        call.first.completeExceptionally(
            new MeridianException.WentBack(why.formatted(ask.floor, first)));
      }
      next += call.count;
    }
    synchronized (this) {
      asks.remove(serial);
    }
  }

  private void takeResult(long serial, byte[] body) {
    Lookup lookup;
    synchronized (this) {
      lookup = lookups.get(serial);
      if (lookup == null) {
        return;
      }
      lookup.outcome.write(body, 1, body.length - 1);
      if (body[0] != 1) {
        return;
      }
    }
    try {
      lookup.route.complete(Frame.route(cluster, lookup.outcome.toByteArray()));
    } catch (MeridianException | RuntimeException failure) {
      lookup.route.completeExceptionally(failure);
    }
    synchronized (this) {
      lookups.remove(serial);
    }
  }
}
