package io.intervalkv.server.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.storage.file.StorageDirectory;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.file.local.LocalDirectory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogCopyTest {
  @Test
  void deletesOnlyItsOwnPartialCopyIfTheDiskIsFull(@TempDir Path path) {
    StorageDirectory directory = LocalDirectory.openDirectory(path);
    List<String> names = List.of("damaged-segment-1", "segment-2", "segment-3");
    names.forEach(name -> directory.createFile(name).close());
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("createFile")
              && directory.listFiles().size() > names.size()) {
            throw new StorageIoException("No space left on device");
          }
          return method.invoke(directory, arguments);
        };
    Class<?>[] interfaces = {StorageDirectory.class};

    LogCopy.copyFiles(
        (StorageDirectory)
            Proxy.newProxyInstance(getClass().getClassLoader(), interfaces, handler));

    assertThat(directory.listFiles()).isEqualTo(names);
  }
}
