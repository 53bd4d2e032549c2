package io.github.ledgerline.meridian;

/** Keeps the versions that a snapshot can see, until it is closed. */
public final class Hold implements AutoCloseable {
  private final Session session;
  private final long timestamp;
  private boolean isClosed;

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
  public synchronized void close() {
    if (!isClosed) {
      session.countHolds(timestamp, -1); // If the heap has run out, this can be tried again.
      isClosed = true;
    }
  }
}
