<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-simulation</artifactId>
  <description>Runs the production classes on a seeded clock, network and disk.</description>

  <properties>
    <intervalkv.isTool>true</intervalkv.isTool>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-history</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-memory-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
