package io.intervalkv.cli;

import java.util.ResourceBundle;
import picocli.CommandLine.IVersionProvider;

/** Reads the project version, which the build writes into version.properties. */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {
      "intervalkv " + ResourceBundle.getBundle("io.intervalkv.cli.version").getString("version")
    };
  }
}
