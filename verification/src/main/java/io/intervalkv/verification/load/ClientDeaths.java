package io.intervalkv.verification.load;

import io.intervalkv.client.DatabaseUnavailableException;
import io.intervalkv.client.TransactionAbortedException;
import io.intervalkv.localcluster.Signals;
import io.intervalkv.verification.history.Attempt;
import io.intervalkv.verification.history.Attempt.Status;
import io.intervalkv.verification.history.RecordFormat;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Ends clients while they commit. */
final class ClientDeaths {
  private static final Duration CHILD_TIMEOUT = Duration.ofSeconds(15);

  private final Load load;
  private final Recorder recorder;
  private final SplittableRandom random;
  private int deathCount;

  ClientDeaths(Load load, Recorder recorder, SplittableRandom random) {
    this.load = load;
    this.recorder = recorder;
    this.random = random;
  }

  /** Causes one death: by SIGKILL, by SIGSTOP and by closing the session, in turn. */
  void causeNextDeath() {
    try {
      switch (deathCount++ % 3) {
        case 0 -> endChildProcess("KILL");
        case 1 -> endChildProcess("STOP");
        default -> closeSession();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException exception) {
      throw Threads.convertInterrupt(exception);
    }
    Threads.sleep(Duration.ofMillis(500));
  }

  private void closeSession() {
    Session victim;
    try {
      victim = load.connectSession(_ -> {});
    } catch (DatabaseUnavailableException unavailable) {
      return;
    }
    List<String> keys = VictimProcess.listKeys(victim.getNumber());
    Request<RecordedTransaction> request =
        RecoveryProbes.createUpdate("victim", Session.DEFAULT_TIMEOUT, keys);
    RecordedTransaction transaction = victim.beginAttempt(request);
    try (victim) {
      transaction.runBody(request);
      transaction.startCommit();
      LockSupport.parkNanos(random.nextLong(2_000_000));
    } catch (TransactionAbortedException | DatabaseUnavailableException readFailure) {
      return;
    }
    Attempt attempt = victim.recordAttempt(transaction.createAttempt(Status.UNKNOWN, 0));
    RecoveryProbes.probeKeys(load.pickSession(random), "close", victim.getNumber());
    load.getResolver().trackAttempt(attempt);
  }

  private void endChildProcess(String signal) throws IOException, InterruptedException {
    int sessionNumber = load.createSessionNumber();
    long startNanos = recorder.getNanos();
    Process child =
        VictimProcess.start(sessionNumber, load.getConnectString(), load.getNamespace());
    // A stopped process does not notice that its stdin has closed.
    Thread shutdownHook = new Thread(child::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
    CountDownLatch remainingAttempts = new CountDownLatch(random.nextInt(5, 30));
    Thread reader =
        Threads.startThread(
            recorder, () -> copyAttempts(child, startNanos, attempts, remainingAttempts));
    try {
      if (remainingAttempts.await(CHILD_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        sendSignal(child, signal);
        RecoveryProbes.probeKeys(load.pickSession(random), "SIG" + signal, sessionNumber);
        if (signal.equals("STOP")) {
          // The client now continues commits that others have already decided.
          sendSignal(child, "CONT");
          Threads.sleep(Duration.ofMillis(100));
        }
      }
    } finally {
      // Process.destroyForcibly would also close stdout, and discard attempts that are still
      // unread.
      child.toHandle().destroyForcibly();
      Threads.joinAll(List.of(reader), CHILD_TIMEOUT);
      child.destroyForcibly();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
    // An earlier outcome query would do the recovery whose duration is measured.
    attempts.forEach(load.getResolver()::trackAttempt);
  }

  /** Returns null at the end, and drops the unterminated line that a killed process can leave. */
  private static @Nullable String readWholeLine(BufferedReader reader) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int character = reader.read(); character != '\n'; character = reader.read()) {
      if (character < 0) {
        return null;
      }
      line.append((char) character);
    }
    return line.toString();
  }

  private void copyAttempts(
      Process child, long startNanos, Queue<Attempt> attempts, CountDownLatch remainingAttempts) {
    try (BufferedReader lines = child.inputReader(StandardCharsets.UTF_8)) {
      for (String line = readWholeLine(lines); line != null; line = readWholeLine(lines)) {
        // The JVM also prints its warnings to stdout.
        if (line.startsWith("{") && RecordFormat.parseEvent(line) instanceof Attempt attempt) {
          // The child's clock has another origin, so use an interval that contains the attempt.
          recorder.record(attempt.withTimes(startNanos, recorder.getNanos()));
          attempts.add(attempt);
          remainingAttempts.countDown();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void sendSignal(Process child, String signal) throws IOException {
    if (!Signals.trySendSignal(child.toHandle(), signal)) {
      throw new IOException("cannot send SIG" + signal + " to process " + child.pid());
    }
  }
}
