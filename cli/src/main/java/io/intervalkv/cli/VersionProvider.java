package io.intervalkv.cli;

import io.intervalkv.server.node.Build;
import picocli.CommandLine.IVersionProvider;

final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {"intervalkv " + Build.RELEASE.build()};
  }
}
