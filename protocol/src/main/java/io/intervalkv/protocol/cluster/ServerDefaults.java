package io.intervalkv.protocol.cluster;

/** The defaults of the {@code server} command that other commands share. */
public final class ServerDefaults {
  public static final int PORT = 7400;
  public static final int SHARD_COUNT = 12;
  public static final int WARMUP_SECONDS = 6;

  private ServerDefaults() {}
}
