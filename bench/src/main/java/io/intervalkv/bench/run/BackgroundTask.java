package io.intervalkv.bench.run;

import io.intervalkv.bench.measurement.StoreMonitor;
import io.intervalkv.bench.measurement.Timeline;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A step of a run on its own daemon thread. */
final class BackgroundTask<T> {
  private final String description;
  private final FutureTask<T> task;

  BackgroundTask(String description, Callable<T> step) {
    this.description = description;
    this.task = new FutureTask<>(step);
    Thread.ofPlatform().daemon().name(description).start(task);
  }

  static BackgroundTask<Boolean> startStatusPolling(StoreMonitor monitor, Timeline timeline) {
    return new BackgroundTask<>(
        "the status polling",
        () -> {
          monitor.measureServers(timeline);
          return true;
        });
  }

  T waitForResult() throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException exception) {
      throw new IOException(description + " failed: " + exception.getCause(), exception);
    }
  }
}
