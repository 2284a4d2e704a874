package io.intervalkv.cli;

import picocli.CommandLine.Command;

@Command(name = "class-path", description = "Print a class path that includes the Java client.")
final class ClassPathCommand implements Runnable {
  @Override
  public void run() {
    System.out.println(System.getProperty("java.class.path"));
  }
}
