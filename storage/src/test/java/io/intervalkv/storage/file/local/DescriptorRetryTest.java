package io.intervalkv.storage.file.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DescriptorRetryTest {
  @Test
  void throwsAfterTheTimeout() {
    FileSystemException error =
        new FileSystemException("file", null, "Too many open files in system");
    assertThatThrownBy(
            () ->
                DescriptorRetry.callWithRetry(
                    () -> {
                      throw error;
                    },
                    Duration.ofMillis(50)))
        .isSameAs(error);
  }

  @Test
  void repeatsNoOtherFailure() {
    AtomicInteger callCount = new AtomicInteger();
    FileSystemException error = new FileSystemException("file", null, "Input/output error");
    assertThatThrownBy(
            () ->
                DescriptorRetry.callWithRetry(
                    () -> {
                      callCount.incrementAndGet();
                      throw error;
                    }))
        .isSameAs(error);
    assertThat(callCount).hasValue(1);
  }
}
