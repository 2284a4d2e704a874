package io.intervalkv.backup;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

final class MemoryStore implements ObjectStore {
  private final Map<String, byte[]> objects = new TreeMap<>();

  @Override
  public String getLocation() {
    return "memory";
  }

  @Override
  public String describeObject(String name) {
    return name;
  }

  @Override
  public synchronized Map<String, Long> listObjects() {
    Map<String, Long> sizesByName = new TreeMap<>();
    objects.forEach((name, content) -> sizesByName.put(name, (long) content.length));
    return sizesByName;
  }

  @Override
  public synchronized OptionalLong findSize(String name) {
    byte[] content = objects.get(name);
    return content == null ? OptionalLong.empty() : OptionalLong.of(content.length);
  }

  @Override
  public synchronized byte[] readRange(String name, long offset, int length) throws IOException {
    byte[] content = objects.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return Arrays.copyOfRange(
        content,
        (int) Math.min(offset, content.length),
        (int) Math.min(offset + length, content.length));
  }

  @Override
  public synchronized boolean createObject(String name, byte[] content, int length) {
    return objects.putIfAbsent(name, Arrays.copyOf(content, length)) == null;
  }

  @Override
  public synchronized void deleteObject(String name) {
    objects.remove(name);
  }

  @Override
  public void close() {}
}
