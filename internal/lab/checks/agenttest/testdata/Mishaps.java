import io.github.ledgerline.meridian.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** Plays one mishap, which its argument names, on the Java client. See mishaps_test.go. */
public class Mishaps {
  static final MeridianClient client =
      new MeridianClient(Path.of(System.getenv("MERIDIAN_SOCKET")), Duration.ofMinutes(1));
  static volatile boolean isDone;
  static Object[] ballast;

  public static void main(String[] args) throws Exception {
    report();
    if (args[0].equals("files")) {
      lackFiles();
    } else {
      lackHeap();
    }
    report();
    client.locate(new byte[1]);
    try (Hold hold = client.hold(7)) {
      System.out.println("holding");
      while (new File(System.getenv("KEEP_HOLDING")).exists()) {
        Thread.sleep(10);
      }
    }
  }

  static void report() throws Exception {
    long first = client.timestamps(3);
    System.out.println(first + " " + (first + 2));
  }

  /** Makes each kind of call for the first time while no file can be opened. */
  static void lackFiles() throws Exception {
    var files = new ArrayList<InputStream>();
    try {
      while (true) {
        files.add(new FileInputStream("/dev/null"));
      }
    } catch (FileNotFoundException full) {
      client.locate(new byte[1]).leader();
      client.hold(9).close();
    }
    for (var file : files) {
      file.close();
    }
  }

  /** Fills the heap to its last bytes, again and again, while other threads call. */
  static void lackHeap() throws Exception {
    Runnable call = () -> {
      try {
        client.timestamps(1, Duration.ofMillis(100));
        client.locate(new byte[1], Duration.ofMillis(100));
      } catch (Throwable failed) {
        // Calls may fail while the heap is full.
      }
    };
    client.locate(new byte[1]);
    try {
      client.locate("stuck".getBytes(), Duration.ofMillis(1));
    } catch (MeridianException.Timeout expected) {
      // The JDK's own classes cannot be initialized on a full heap, so this has used them once.
    }
    var callers = new ArrayList<Thread>();
    for (int i = 0; i < 4; i++) {
      callers.add(new Thread(() -> {
        while (!isDone) {
          call.run();
        }
      }));
    }
    callers.forEach(Thread::start);
    try {
      for (int round = 0; round < 10; round++) {
        for (int failures = 0; failures < 5; failures++) {
          fillHeap();
        }
        ballast = null;
        report();
      }
    } finally {
      isDone = true;
    }
  }

  static void fillHeap() {
    try {
      while (true) {
        ballast = new Object[] {ballast};
      }
    } catch (OutOfMemoryError full) {
      // That was the aim.
    }
  }
}
