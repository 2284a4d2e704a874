package io.intervalkv.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.server.statemachine.Responder;
import org.junit.jupiter.api.Test;

class ShardLayeringTest {
  private static final String SHARD = "io.intervalkv.server.shard";
  private static final String LOOP = "io.intervalkv.server.loop";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages(SHARD, LOOP);

  @Test
  void keepsLayerDependenciesInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("loop")
        .definedBy(LOOP)
        .layer("replicated")
        .definedBy(SHARD + ".replicated")
        .layer("concurrency")
        .definedBy(SHARD + ".concurrency")
        .layer("leader")
        .definedBy(SHARD + ".leader")
        .whereLayer("loop")
        .mayNotAccessAnyLayer()
        .whereLayer("replicated")
        .mayNotAccessAnyLayer()
        .whereLayer("concurrency")
        .mayOnlyAccessLayers("loop", "replicated")
        .check(CLASSES);
  }

  @Test
  void sendsRepliesOnlyFromRequestHandling() {
    noClasses()
        .that()
        .resideOutsideOfPackage(SHARD + ".leader")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Responder.class, Reply.class)
        .check(CLASSES);
  }

  @Test
  void keepsClassesFreeOfCycles() {
    slices().assignedFrom(new TopLevelClasses()).should().beFreeOfCycles().check(CLASSES);
  }

  /** Puts each top-level class and its nested classes into one slice. */
  private static final class TopLevelClasses implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      return SliceIdentifier.of(type.getBaseComponentType().getName().replaceFirst("\\$.*", ""));
    }

    @Override
    public String getDescription() {
      return "top-level classes";
    }
  }
}
