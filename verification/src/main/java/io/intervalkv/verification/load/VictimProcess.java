package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseException;
import io.intervalkv.verification.history.Attempt;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A child process that commits continuously until it is killed. It prints each attempt, with an
 * unknown outcome, before it commits, so that the record has every write that it may have sent.
 */
final class VictimProcess {
  private static final int THREAD_COUNT = 3;
  private static final int KEYS_PER_THREAD = 3;

  private VictimProcess() {}

  /** Returns all keys that the session with {@code sessionNumber} writes. */
  static List<String> listKeys(int sessionNumber) {
    return IntStream.range(0, THREAD_COUNT * KEYS_PER_THREAD)
        .mapToObj(index -> "victim/" + sessionNumber + "/" + index)
        .toList();
  }

  static Process start(int sessionNumber, String connectString, String namespace)
      throws IOException {
    return ChildProcesses.createBuilder(
            128,
            VictimProcess.class.getName(),
            List.of(Integer.toString(sessionNumber), connectString, namespace))
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Takes the session number, the connect string and the namespace. Exits when stdin closes. */
  public static void main(String[] arguments) throws IOException {
    int sessionNumber = Integer.parseInt(arguments[0]);
    Recorder recorder = new Recorder(new OutputStreamWriter(System.out, StandardCharsets.UTF_8));
    Session session =
        new Session(
            sessionNumber,
            Session.connectDatabase(arguments[1], recorder),
            arguments[2],
            recorder,
            _ -> {});
    for (int index = 0; index < THREAD_COUNT; index++) {
      List<String> keys =
          listKeys(sessionNumber).subList(index * KEYS_PER_THREAD, (index + 1) * KEYS_PER_THREAD);
      boolean isForUpdate = index == 0;
      Thread.ofPlatform().daemon().start(() -> commitForever(session, keys, isForUpdate));
    }
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  private static void commitForever(Session session, List<String> keys, boolean isForUpdate) {
    Request<RecordedTransaction> request =
        new Request<>(
            "victim" + Attempt.PROBE_SUFFIX,
            Session.DEFAULT_TIMEOUT,
            transaction -> {
              transaction.setReadsForUpdate(isForUpdate);
              transaction.incrementAll(keys);
            });
    Recorder recorder = session.getRecorder();
    while (true) {
      RecordedTransaction transaction = session.beginAttempt(request);
      try {
        transaction.runBody(request);
        // The whole line precedes the commit, so an attempt whose line a kill truncates has no
        // effect.
        recorder.record(transaction.createAttempt(Attempt.Status.UNKNOWN, 0));
        recorder.flush();
        transaction.commit();
      } catch (DatabaseException readFailure) {
        Threads.sleep(Duration.ofMillis(20));
      } catch (IOException parentExit) {
        return;
      }
    }
  }
}
