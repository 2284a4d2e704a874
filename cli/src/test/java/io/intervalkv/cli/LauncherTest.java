package io.intervalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests a copy of the scripts, in a project whose Maven and JDK are shell scripts. */
class LauncherTest {
  @TempDir Path directory;
  private Path project;
  private Path jdk;
  private Path sourceFile;

  @BeforeEach
  void createProject() throws IOException {
    project = directory.resolve("a project");
    for (String script :
        List.of(
            "bin/intervalkv",
            "bin/test",
            "bin/lib/jdk.sh",
            "bin/lib/maven.sh",
            "bin/lib/memory.sh")) {
      writeExecutable(
          project.resolve(script), Files.readString(Commands.PROJECT_ROOT.resolve(script)));
    }
    sourceFile = project.resolve("cli/src/main/Main.java");
    for (Path file :
        List.of(project.resolve("pom.xml"), project.resolve("cli/pom.xml"), sourceFile)) {
      writeExecutable(file, "version 1");
    }
    writeExecutable(
        project.resolve("mvnw"),
        """
        #!/bin/sh
        echo build >> builds.txt
        echo "[INFO] progress"
        if grep invalid cli/src/main/Main.java; then exit 1; fi
        mkdir -p cli/target/launcher/lib tools/target/launcher/lib
        touch cli/target/launcher/lib/library.jar tools/target/launcher/intervalkv-tools.jar
        for name in library intervalkv-cli-1 bench; do touch tools/target/launcher/lib/$name.jar; done
        cp cli/src/main/Main.java cli/target/launcher/intervalkv-cli.jar
        """);
    jdk = createJdk("25.0.3");
  }

  @Test
  void buildsOnlyAfterContentChanges() throws IOException {
    CommandResult firstResult = runLauncher(project.resolve("bin/intervalkv"));
    assertThat(firstResult.getStdout()).startsWith("version 1");
    assertThat(firstResult.stderr()).startsWith("intervalkv: building").hasLineCount(1);

    Files.setLastModifiedTime(sourceFile, FileTime.fromMillis(4_000_000_000_000L));
    Path movedProject = Files.move(project, directory.resolve("moved project"));
    assertThat(runLauncher(movedProject.resolve("bin/intervalkv")).assertSuccess())
        .startsWith("version 1");
    Files.move(movedProject, project);

    Files.writeString(sourceFile, "version 2");
    assertThat(runLauncher(project.resolve("bin/intervalkv")).getStdout()).startsWith("version 2");
    assertThat(project.resolve("builds.txt")).hasContent("build\nbuild");
    try (Stream<Path> files = Files.walk(project.resolve("cli/target/dist"))) {
      assertThat(files.filter(file -> file.endsWith("intervalkv-cli.jar")))
          .as("running nodes keep the jars of the first build")
          .map(Files::readString)
          .containsExactlyInAnyOrder("version 1", "version 2");
    }
  }

  @Test
  void buildsOnceForConcurrentCommands() {
    assertThat(
            Collections.nCopies(4, project.resolve("bin/intervalkv")).parallelStream()
                .map(this::runLauncher))
        .allMatch(result -> result.getStdout().startsWith("version 1"));
    assertThat(project.resolve("builds.txt")).hasContent("build");
  }

  @Test
  void passesArgumentsUnchangedThroughASymbolicLink() throws IOException {
    Path link =
        Files.createSymbolicLink(directory.resolve("link"), project.resolve("bin/intervalkv"));
    assertThat(runLauncher(link, "put", "a b", "*", "").getStdout())
        .endsWith("[io.intervalkv.cli.Main][put][a b][*][]");
  }

  @Test
  void addsTheToolsOnlyToTheClassPathOfToolCommands() throws IOException {
    Path launcher = project.resolve("bin/intervalkv");
    assertThat(runLauncher(launcher, "server").getStdout())
        .startsWith("version 1[")
        .endsWith("[io.intervalkv.cli.Main][server]");
    for (String command : List.of("demo", "bench", "simulate", "verify", "--help")) {
      assertThat(runLauncher(launcher, command).assertSuccess())
          .startsWith("version 1 with tools[")
          .contains("[-Dintervalkv.productClassPath=", "[io.intervalkv.tools.ToolsMain]");
    }
    try (Stream<Path> files = Files.walk(project.resolve("cli/target/dist"))) {
      assertThat(files.filter(file -> file.getParent().endsWith("tools")))
          .map(file -> file.getFileName().toString())
          .containsExactlyInAnyOrder("bench.jar", "intervalkv-tools.jar");
    }
  }

  @Test
  void runsTheJarsOfAReleaseWithoutACompiler() throws IOException {
    installRelease();
    Files.delete(jdk.resolve("bin/javac"));
    assertThat(runLauncher(project.resolve("bin/intervalkv")).assertSuccess())
        .startsWith("release[@" + project.toRealPath().resolve("config/common-jvm.options"));
    assertThat(project.resolve("builds.txt")).doesNotExist();
  }

  @Test
  void limitsTheDefaultHeapByCoreCountAndMapsItOnlyToServe() throws IOException {
    Path launcher = project.resolve("bin/intervalkv");
    writeExecutable(jdk.resolve("bin/nproc"), "#!/bin/sh\necho 1");
    Path wrapper = directory.resolve("wrapper");
    writeExecutable(
        wrapper,
        "#!/bin/sh\nPATH='%s':$PATH exec '%s' \"$@\"".formatted(jdk.resolve("bin"), launcher));

    assertThat(runLauncher(wrapper, "server").getStdout())
        .contains("[-XX:ErgoHeapSizeLimit=2g]", "pretouched-heap");
    assertThat(runLauncher(wrapper, "server", "--memory-mib=65536").getStdout())
        .contains("[-Xmx32768m]", "pretouched-heap")
        .doesNotContain("ErgoHeapSizeLimit");
    assertThat(runLauncher(wrapper, "server", "--check").getStdout())
        .doesNotContain("pretouched-heap");
  }

  @ParameterizedTest
  @CsvSource({
    "cpu.max, 150000 100000, 2",
    "cpu.max, max 100000, 3",
    "cpu.max, 800000 100000, 3",
    "cpu/cpu.cfs_quota_us, 50000, 1",
    "cpu/cpu.cfs_quota_us, -1, 3"
  })
  void limitsTheCoreCountByTheCpuQuota(String fileName, String content, String expectedCount)
      throws IOException {
    Path controlGroup = directory.resolve("control group");
    writeExecutable(controlGroup.resolve(fileName), content + "\n");
    if (!fileName.equals("cpu.max")) {
      writeExecutable(controlGroup.resolve("cpu/cpu.cfs_period_us"), "100000\n");
    }
    writeExecutable(jdk.resolve("bin/nproc"), "#!/bin/sh\necho 3");
    Path wrapper = directory.resolve("wrapper");
    writeExecutable(
        wrapper,
        "#!/usr/bin/env bash\nset -euo pipefail\nPATH='%s':$PATH\nsource '%s'\ncount_cores \"$1\""
            .formatted(jdk.resolve("bin"), project.resolve("bin/lib/memory.sh")));

    assertThat(runLauncher(wrapper, controlGroup.toString()).assertSuccess().strip())
        .isEqualTo(expectedCount);
  }

  /** A JVM that cannot write its class archive at its exit replaces the exit code with 1. */
  @ParameterizedTest
  @CsvSource({"get", "put", "delete", "add", "scan", "outcome", "status"})
  void keepsTheExitCodeIfTheInstallationHasNoFreeSpace(String command) throws IOException {
    installRelease();
    writeExecutable(
        jdk.resolve("bin/java"),
        "#!/bin/sh\ncase \"$*\" in *ArchiveClassesAtExit*) exit 1 ;; esac");

    runLauncher(project.resolve("bin/intervalkv"), command).assertSuccess();
  }

  @Test
  void reportsClosedStdinWithTheRealJvm() {
    ProcessBuilder builder = Commands.createCommand("put", "key", "--value-file", "-");
    builder.command().addAll(0, List.of("bash", "-c", "exec \"$@\" <&-", "bash"));

    Commands.runProcess(builder.directory(directory.toFile()))
        .assertError(ExitCode.FAILURE, "cannot read --value-file -");
  }

  @ParameterizedTest
  @CsvSource({"0, cat", "1, echo text", "2, echo text >&2"})
  void reservesClosedDescriptorWithoutMakingItUsable(int descriptor, String accessCommand)
      throws IOException {
    installRelease();
    writeExecutable(
        jdk.resolve("bin/java"),
        "#!/bin/sh\n[ -e /dev/fd/%d ] && ! %s && exit 42".formatted(descriptor, accessCommand));
    Path wrapper = directory.resolve("wrapper");
    writeExecutable(
        wrapper,
        "#!/bin/sh\nexec '%s' get %d>&-".formatted(project.resolve("bin/intervalkv"), descriptor));

    assertThat(runLauncher(wrapper).exitCode()).isEqualTo(42);
  }

  @Test
  void reportsAFailedBuild() throws IOException {
    Files.writeString(sourceFile, "invalid syntax");
    CommandResult result = runLauncher(project.resolve("bin/intervalkv"));
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.stderr()).contains("invalid syntax", "the build failed");
    assertThat(result.getStdout()).isEmpty();
  }

  @Test
  void skipsAnOlderJdkInJavaHome() throws IOException {
    ProcessBuilder builder = new ProcessBuilder(project.resolve("bin/intervalkv").toString());
    builder.environment().keySet().removeIf(name -> name.startsWith("INTERVALKV_"));
    builder.environment().put("JAVA_HOME", createJdk("17.0.15").toString());
    builder.environment().put("PATH", jdk.resolve("bin") + ":" + System.getenv("PATH"));
    assertThat(Commands.runProcess(builder).stderr()).contains("building with " + jdk.toRealPath());
  }

  @Test
  void explainsAMissingJdk() throws IOException {
    jdk = createJdk("17.0.15");
    for (String script : List.of("bin/intervalkv", "bin/test")) {
      runLauncher(project.resolve(script))
          .assertError(ExitCode.FAILURE, "no JDK 25 found", "openjdk-25-jdk");
    }
  }

  @Test
  void ignoresTheJarsOfOtherReleases() throws IOException {
    for (String jarDirectory : List.of("lib", "lib/1.0", "lib/3.0")) {
      writeExecutable(project.resolve(jarDirectory).resolve("intervalkv-cli.jar"), "other");
    }
    installRelease();

    assertThat(runLauncher(project.resolve("bin/intervalkv")).assertSuccess())
        .startsWith("release[");
  }

  private void installRelease() throws IOException {
    writeExecutable(project.resolve("lib/2.0/intervalkv-cli.jar"), "release");
    Files.writeString(project.resolve("lib/version"), "2.0\n");
  }

  private CommandResult runLauncher(Path script, String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(script.toString()).directory(directory.toFile());
    builder.command().addAll(List.of(arguments));
    builder.environment().remove("INTERVALKV_CLASS_PATH");
    builder.environment().put("INTERVALKV_JAVA_HOME", jdk.toString());
    return Commands.runProcess(builder);
  }

  /** Its java executable prints the content of the main jar, and then its arguments. */
  private Path createJdk(String version) throws IOException {
    Path home = directory.resolve("jdk " + version);
    writeExecutable(home.resolve("release"), "JAVA_VERSION=\"" + version + "\"\n");
    writeExecutable(home.resolve("bin/javac"), "");
    writeExecutable(
        home.resolve("bin/java"),
        """
        #!/bin/sh
        cat "${CLASSPATH%%/[*]*}/intervalkv-cli.jar"
        case "$CLASSPATH" in */tools/*) printf ' with tools' ;; esac
        printf '[%s]' "$@"
        """);
    return home;
  }

  private static void writeExecutable(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
