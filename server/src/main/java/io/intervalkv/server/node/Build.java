package io.intervalkv.server.node;

import io.intervalkv.protocol.cluster.Release;
import io.intervalkv.protocol.codec.FormatRange;
import java.util.ResourceBundle;

/** The identity of this build, which Maven writes into build.properties. */
public final class Build {
  public static final Release RELEASE =
      new Release(
          ResourceBundle.getBundle("io.intervalkv.server.node.build").getString("build"),
          FormatRange.SUPPORTED);

  private Build() {}
}
