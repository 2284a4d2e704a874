<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-local-cluster</artifactId>
  <description>Node processes on one machine, and the JVM options of all processes.</description>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-certificates</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
