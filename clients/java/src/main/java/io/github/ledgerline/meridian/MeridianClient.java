package io.github.ledgerline.meridian;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A connection to a {@code meridian agent} on this machine. Make one for the process, and share it
 * among threads.
 *
 * <p>It connects in the background, and again whenever the agent has restarted. A call waits
 * through that, and through failovers, and then throws {@link MeridianException.Timeout}.
 */
public final class MeridianClient implements AutoCloseable {
  /** The most timestamps that one call can get. */
  public static final int MAX_COUNT = (1 << 18) - 1;

  /** Where the agent listens unless it is told otherwise. */
  public static final String DEFAULT_SOCKET = "/run/meridian-agent/agent.sock";

  private final Session session;
  private final Duration timeout;

  /** Connects to {@code $MERIDIAN_SOCKET}, or else to {@link #DEFAULT_SOCKET}. */
  public MeridianClient() {
    this(defaultSocket());
  }

  /** Connects to a socket. Calls wait for 10 s. */
  public MeridianClient(Path socket) {
    this(socket, Duration.ofSeconds(10));
  }

  /** Connects to a socket. Calls wait for this long, unless they are given another timeout. */
  public MeridianClient(Path socket, Duration timeout) {
    this.timeout = Objects.requireNonNull(timeout);
    this.session = new Session(Objects.requireNonNull(socket));
  }

  /** Returns a timestamp above all that any client had received when this was called. */
  public long timestamp() throws MeridianException, InterruptedException {
    return timestamps(1, timeout);
  }

  /**
   * Returns the first of {@code count} consecutive timestamps. They are for work that is waiting
   * now: never keep one for later.
   */
  public long timestamps(int count) throws MeridianException, InterruptedException {
    return timestamps(count, timeout);
  }

  /** Is {@link #timestamps(int)} with a timeout of its own. */
  public long timestamps(int count, Duration timeout)
      throws MeridianException, InterruptedException {
    return await(requestTimestamps(count), timeout);
  }

  /**
   * Is {@link #timestamps(int)} without the wait. The future has no deadline, and completes on the
   * client's thread, which must not be blocked. Cancelling it withdraws the call.
   */
  public CompletableFuture<Long> requestTimestamps(int count) {
    if (count < 1 || count > MAX_COUNT) {
      throw new IllegalArgumentException("ask for 1 to " + MAX_COUNT + " timestamps, not " + count);
    }
    return session.ask(count);
  }

  /** Returns the route to a key, usually from the agent's cache. */
  public Route locate(byte[] key) throws MeridianException, InterruptedException {
    return locate(key, timeout);
  }

  /** Is {@link #locate(byte[])} with a timeout of its own. */
  public Route locate(byte[] key, Duration timeout) throws MeridianException, InterruptedException {
    return await(requestRoute(key, null), timeout);
  }

  /**
   * Returns the route to a key, after a storage node has refused {@code failed} or could not be
   * reached by it. The coordinator may not know better yet, so pause before each further try.
   */
  public Route relocate(byte[] key, Route failed) throws MeridianException, InterruptedException {
    return await(requestRoute(key, Objects.requireNonNull(failed)), timeout);
  }

  /**
   * Is {@link #relocate} without the wait, or {@link #locate(byte[])} if {@code failed} is null.
   * The future is like that of {@link #requestTimestamps}.
   */
  public CompletableFuture<Route> requestRoute(byte[] key, Route failed) {
    return session.lookUp(Route.positionOf(key), failed);
  }

  /** Lists the routes of the keys from start up to end, or to the last if end is empty. */
  public List<Route> scan(byte[] start, byte[] end) throws MeridianException, InterruptedException {
    var routes = new ArrayList<Route>();
    byte[] limit = end.length == 0 ? end : Route.positionOf(end);
    byte[] position = Route.positionOf(start);
    while (position.length > 0 && Route.isBefore(position, limit)) {
      Route route = await(session.lookUp(position, null), timeout);
      routes.add(route);
      position = route.end();
    }
    return routes;
  }

  /** Asks garbage collection to spare the snapshot at a timestamp, until the hold is closed. */
  public Hold hold(long timestamp) {
    if (timestamp <= 0) {
      throw new IllegalArgumentException(timestamp + " is not a timestamp");
    }
    return new Hold(session, timestamp);
  }

  /** Fails the waiting calls, and ends the holds. */
  @Override
  public void close() {
    session.close();
  }

  private static Path defaultSocket() {
    String named = System.getenv("MERIDIAN_SOCKET");
    return Path.of(named == null || named.isEmpty() ? DEFAULT_SOCKET : named);
  }

  private <T> T await(CompletableFuture<T> call, Duration timeout)
      throws MeridianException, InterruptedException {
    try {
      return call.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    } catch (TimeoutException late) {
      throw session.timedOut(timeout);
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof MeridianException refusal) {
        refusal.fillInStackTrace(); // It was made on the client's thread, for this call alone.
        throw refusal;
      }
      throw new MeridianException("cannot read the agent's answer: " + failed.getCause());
    } finally {
      call.cancel(false);
    }
  }
}
