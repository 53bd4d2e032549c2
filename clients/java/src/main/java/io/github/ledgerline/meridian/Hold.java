package io.github.ledgerline.meridian;

import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps the versions that a snapshot can see, until it is closed. */
public final class Hold implements AutoCloseable {
  private final Session session;
  private final long timestamp;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  Hold(Session session, long timestamp) {
    this.session = session;
    this.timestamp = timestamp;
    session.countHolds(timestamp, 1);
  }

  /** Returns the snapshot's timestamp. */
  public long timestamp() {
    return timestamp;
  }

  /** Ends the hold. It does nothing the second time. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      session.countHolds(timestamp, -1);
    }
  }
}
