import io.github.ledgerline.meridian.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/** Drives the Java client. Package agenttest describes the commands. */
public class Driver {
  static final MeridianClient client =
      new MeridianClient(Path.of(System.getenv("MERIDIAN_SOCKET")), Duration.ofMinutes(2));
  static final ExecutorService workers = Executors.newCachedThreadPool();
  static final Map<String, Deque<Hold>> holds = new ConcurrentHashMap<>();
  static final HexFormat hex = HexFormat.of();
  static volatile Route located;

  public static void main(String[] args) {
    new BufferedReader(new InputStreamReader(System.in))
        .lines()
        .forEach(line -> workers.execute(() -> answer(line.split(" "))));
    client.close();
    workers.shutdown();
  }

  static void answer(String[] words) {
    String outcome;
    try {
      List<?> result = run(words[1], Arrays.copyOfRange(words, 2, words.length));
      outcome = "ok " + result.stream().map(String::valueOf).collect(Collectors.joining(" "));
    } catch (Exception error) {
      outcome = "error " + error.getClass().getSimpleName() + " " + error.getMessage();
    }
    System.out.println(words[0] + " " + outcome);
  }

  static List<?> run(String command, String[] args) throws Exception {
    switch (command) {
      case "timestamps":
        return List.of(client.timestamps(number(args[0]), Duration.ofMillis(number(args[1]))));
      case "burst":
        var calls = Stream.generate(() -> client.requestTimestamps(1)).limit(number(args[0]));
        return calls.toList().stream().map(CompletableFuture::join).toList();
      case "locate":
        return describe(client.locate(key(args[0]), Duration.ofMillis(number(args[1]))), args[0]);
      case "relocate":
        return describe(client.relocate(key(args[0]), located), args[0]);
      case "scan":
        return client.scan(key(args[0]), key(args[1])).stream().map(Route::range).toList();
      case "hold":
        holds.computeIfAbsent(args[0], ts -> new ArrayDeque<>())
            .push(client.hold(Long.parseLong(args[0])));
        return List.of();
      case "release":
        holds.get(args[0]).pop().close();
        return List.of();
      default:
        return load(number(args[0]), number(args[1]), number(args[2]));
    }
  }

  static List<Long> load(int threads, long perSecond, int seconds) throws Exception {
    long began = System.nanoTime();
    var work = new ArrayList<Callable<List<Long>>>();
    for (int thread = 0; thread < threads; thread++) {
      int first = thread;
      work.add(() -> {
        var waits = new ArrayList<Long>();
        for (long call = first; call < perSecond * seconds; call += threads) {
          long due = began + call * 1_000_000_000 / perSecond;
          while (due - System.nanoTime() > 0) {
            LockSupport.parkNanos(due - System.nanoTime());
          }
          long asked = System.nanoTime();
          client.timestamp();
          waits.add(System.nanoTime() - asked);
        }
        return waits;
      });
    }
    var all = new ArrayList<Long>();
    for (var waits : workers.invokeAll(work)) {
      all.addAll(waits.get());
    }
    return all;
  }

  static List<?> describe(Route route, String wanted) {
    located = route;
    var words = new ArrayList<Object>(List.of(
        Long.toUnsignedString(route.cluster()), route.range(), route.version(), route.confVersion(),
        "x" + hex.formatHex(route.start()), "x" + hex.formatHex(route.end()),
        route.contains(key(wanted))));
    route.replicas().forEach(r -> words.add(r.id() + "/" + r.node() + "/" + r.address()));
    return words;
  }

  static int number(String text) {
    return Integer.parseInt(text);
  }

  static byte[] key(String text) {
    return hex.parseHex(text.substring(1));
  }
}
