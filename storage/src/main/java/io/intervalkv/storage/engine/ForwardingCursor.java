package io.intervalkv.storage.engine;

/** Passes each call to another cursor. */
public abstract class ForwardingCursor implements EngineCursor {
  private final EngineCursor target;

  protected ForwardingCursor(EngineCursor target) {
    this.target = target;
  }

  @Override
  public boolean seek(byte[] startKey, byte[] endKey) {
    return target.seek(startKey, endKey);
  }

  @Override
  public boolean seekLast(byte[] startKey, byte[] endKey) {
    return target.seekLast(startKey, endKey);
  }

  @Override
  public boolean next() {
    return target.next();
  }

  @Override
  public boolean previous() {
    return target.previous();
  }

  @Override
  public byte[] getKey() {
    return target.getKey();
  }

  @Override
  public byte[] getValue() {
    return target.getValue();
  }

  @Override
  public void close() {
    target.close();
  }
}
