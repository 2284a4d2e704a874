package io.intervalkv.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ToolArchitectureTest {
  @ParameterizedTest
  @CsvSource({
    "bench, protocol scheduling transport client gateway localcluster admin history",
    "verification, protocol client gateway localcluster bench",
    "simulation, protocol raft transport storage server client history"
  })
  void usesOnlyAllowedModules(String module, String allowedModules) {
    assertThat(new ClassFileImporter().importPackages("io.intervalkv." + module))
        .flatMap(JavaClass::getDirectDependenciesFromSelf)
        .map(dependency -> dependency.getTargetClass().getBaseComponentType().getPackageName())
        .filteredOn(packageName -> packageName.startsWith("io.intervalkv."))
        .map(packageName -> packageName.split("\\.", -1)[2])
        .filteredOn(targetModule -> !targetModule.equals(module))
        .isNotEmpty()
        .isSubsetOf(allowedModules.split(" ", -1));
  }
}
