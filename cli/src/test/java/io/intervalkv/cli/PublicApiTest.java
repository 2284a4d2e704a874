package io.intervalkv.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

class PublicApiTest {
  @Test
  void exposesNoMessagesOrToolInterfaces() {
    noClasses()
        .that()
        .resideInAnyPackage("io.intervalkv.client", "io.intervalkv.client.status")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.intervalkv.protocol.message", "io.intervalkv.client.tooling")
        .check(new ClassFileImporter().importPackages("io.intervalkv.client"));
  }
}
