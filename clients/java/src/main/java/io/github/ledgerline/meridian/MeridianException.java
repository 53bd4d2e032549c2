package io.github.ledgerline.meridian;

import java.io.IOException;

/** A call has failed. The message says why. */
public class MeridianException extends IOException {
  private static final long serialVersionUID = 1;

  MeridianException(String message) {
    super(message);
  }

  /** No answer came in time. */
  public static final class Timeout extends MeridianException {
    private static final long serialVersionUID = 1;

    Timeout(String message) {
      super(message);
    }
  }

  /** A timestamp was not new, so the cluster has lost its state. Stop it, and recover it. */
  public static final class WentBack extends MeridianException {
    private static final long serialVersionUID = 1;

    WentBack(String message) {
      super(message);
    }
  }
}
