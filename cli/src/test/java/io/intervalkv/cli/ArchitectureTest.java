package io.intervalkv.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.intervalkv.client.internal.DatabaseFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses PRODUCTION_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.intervalkv");

  private static final String[] REAL_IO_PACKAGES = {
    "io.intervalkv.protocol.file..",
    "io.intervalkv.scheduling..",
    "io.intervalkv.transport.netty..",
    "io.intervalkv.transport.tls..",
    "io.intervalkv.storage.file.local..",
    "io.intervalkv.storage.engine.rocksdb..",
    "io.intervalkv.server.runtime.."
  };

  /**
   * The code that the simulator runs. One seed gives one trace only if all of it is deterministic.
   */
  private static final DescribedPredicate<JavaClass> DETERMINISTIC_CLASSES =
      resideInAnyPackage(
              "io.intervalkv.protocol..",
              "io.intervalkv.transport..",
              "io.intervalkv.client.internal..",
              "io.intervalkv.raft..",
              "io.intervalkv.storage..",
              "io.intervalkv.server..")
          .and(DescribedPredicate.not(resideInAnyPackage(REAL_IO_PACKAGES)))
          .and(
              describe(
                  "do not create, watch or wait for the client's thread",
                  type ->
                      !type.getName().equals(DatabaseFactory.class.getName())
                          && !type.getName()
                              .equals("io.intervalkv.client.internal.future.CompletionWait")
                          && !type.getName()
                              .startsWith("io.intervalkv.client.internal.future.LoopWatchdog")));

  /** Matches the start of a member's full name, such as {@code java.lang.System.nanoTime()}. */
  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)",
              "java\\.time\\.(\\w+\\.now\\(|Clock\\.|InstantSource\\.)",
              "java\\.lang\\.(Thread|Runtime|ProcessBuilder|ProcessHandle)\\.",
              "java\\.util\\.(Timer|IdentityHashMap|WeakHashMap)\\.",
              "java\\.util\\.concurrent\\.(Executors|\\w*ThreadPool\\w*|ForkJoinPool)\\.",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout|delayed)",
              "java\\.util\\.[\\w.]+\\.parallel(Stream)?\\(",
              "java\\.(net|nio\\.channels|nio\\.file\\.Files|io\\.File\\w*|io\\.RandomAccessFile)\\.",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.(UUID\\.randomUUID|Collections\\.shuffle\\(java.util.List\\))",
              "java\\.util\\.(concurrent\\.ThreadLocalRandom|random\\.RandomGenerator\\.(of|getDefault))",
              "java\\.(lang\\.Math\\.random|security\\.SecureRandom)",
              "io\\.netty\\.|org\\.rocksdb\\."));

  private static final DescribedPredicate<JavaAccess<?>> NONDETERMINISTIC_ACCESS =
      describe(
          "a clock, a thread, a socket, a file or unseeded randomness",
          access ->
              NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).lookingAt()
                  && !isDelegationOfApplicationCall(access));

  /** An override that only passes the application's own asynchronous stage to the JDK. */
  private static boolean isDelegationOfApplicationCall(JavaAccess<?> access) {
    return access
            .getOriginOwner()
            .getName()
            .equals("io.intervalkv.client.internal.future.GuardedFuture")
        && access.getName().endsWith("EitherAsync")
        && access.getName().equals(access.getOrigin().getName());
  }

  @Test
  void keepsModuleDependenciesInOneDirection() {
    Map<String, List<String>> allowedDependencies =
        Map.ofEntries(
            Map.entry("protocol", List.of()),
            Map.entry("raft", List.of()),
            Map.entry("scheduling", List.of()),
            Map.entry("testdiagnostics", List.of()),
            Map.entry("transport", List.of("protocol")),
            Map.entry("client", List.of("protocol", "transport")),
            Map.entry("certificates", List.of("protocol", "transport")),
            Map.entry("gateway", List.of("protocol", "transport", "client")),
            Map.entry("testkit", List.of("protocol", "transport", "client", "server")),
            Map.entry("localcluster", List.of("protocol", "transport", "client", "certificates")),
            Map.entry("admin", List.of("protocol", "transport", "client")),
            Map.entry("backup", List.of("protocol", "client", "storage")),
            Map.entry("storage", List.of("protocol", "raft", "scheduling")),
            Map.entry("server", List.of("protocol", "raft", "scheduling", "transport", "storage")));
    for (JavaClass origin : PRODUCTION_CLASSES) {
      String module = getModule(origin);
      if (!module.equals("cli")) {
        assertThat(origin.getDirectDependenciesFromSelf())
            .map(dependency -> dependency.getTargetClass().getBaseComponentType())
            .filteredOn(target -> target.getName().startsWith("io.intervalkv."))
            .map(ArchitectureTest::getModule)
            .filteredOn(targetModule -> !targetModule.equals(module))
            .as("modules that %s depends on", origin.getName())
            .isSubsetOf(allowedDependencies.get(module));
      }
    }
    assertThat(PRODUCTION_CLASSES).map(ArchitectureTest::getModule).contains("protocol", "raft");
  }

  @Test
  void keepsServerPackagesFreeOfCycles() {
    MutableGraph<String> graph = GraphBuilder.directed().build();
    for (JavaClass origin : PRODUCTION_CLASSES) {
      for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
        String source = findServerPackage(origin);
        String target = findServerPackage(dependency.getTargetClass().getBaseComponentType());
        if (source != null && target != null && !source.equals(target)) {
          graph.putEdge(source, target);
        }
      }
    }
    assertThat(graph.edges()).isNotEmpty();
    assertThat(Graphs.hasCycle(graph)).as("a cycle among %s", graph.edges()).isFalse();
  }

  /** A package of the client may use only those before it, and only the root may use all. */
  @Test
  void keepsClientPackagesInOneDirection() {
    String rootName = DatabaseFactory.class.getPackageName();
    List<String> packageNames =
        Stream.of(
                "future",
                "limiter",
                "session",
                "read",
                "attempt",
                "commit",
                "transaction",
                "snapshot",
                "feed",
                "admin")
            .map(name -> rootName + "." + name)
            .toList();
    for (JavaClass origin : PRODUCTION_CLASSES) {
      if (origin.getPackageName().startsWith(rootName + ".")) {
        assertThat(origin.getPackageName()).isIn(packageNames);
        assertThat(origin.getDirectDependenciesFromSelf())
            .map(dependency -> dependency.getTargetClass().getBaseComponentType().getPackageName())
            .filteredOn(name -> name.startsWith(rootName))
            .as("packages that %s depends on", origin.getName())
            .isSubsetOf(packageNames.subList(0, packageNames.indexOf(origin.getPackageName()) + 1));
      }
    }
    assertThat(PRODUCTION_CLASSES).map(JavaClass::getPackageName).containsAll(packageNames);
  }

  /** Returns the name of the package directly below the server's root, or null. */
  private static String findServerPackage(JavaClass type) {
    String name = type.getPackageName();
    return name.startsWith("io.intervalkv.server.") ? name.split("\\.", -1)[3] : null;
  }

  @Test
  void keepsProtocolCodeDeterministic() {
    noClasses()
        .that(DETERMINISTIC_CLASSES)
        .should()
        .accessTargetWhere(NONDETERMINISTIC_ACCESS)
        .orShould()
        .dependOnClassesThat(resideInAnyPackage(REAL_IO_PACKAGES))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void detectsEachKindOfNondeterminism() {
    JavaClass example = new ClassFileImporter().importClass(NondeterministicExample.class);
    assertThat(example.getMethod("createValues", Path.class).getAccessesFromSelf())
        .hasSize(5)
        .allMatch(NONDETERMINISTIC_ACCESS);
  }

  private static String getModule(JavaClass javaClass) {
    return javaClass.getPackageName().split("\\.", -1)[2];
  }

  static final class NondeterministicExample {
    Object[] createValues(Path path) {
      return new Object[] {
        java.time.Instant.now(),
        Thread.currentThread(),
        new java.net.Socket(),
        Files.getFileAttributeView(path, null),
        new java.util.Random()
      };
    }
  }
}
