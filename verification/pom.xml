<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-verification</artifactId>
  <description>A black-box check of the documented guarantees under faults.</description>

  <properties>
    <intervalkv.isTool>true</intervalkv.isTool>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- Only for fault injection. The checks share no code with the benchmark's. -->
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- Only for the classes that are generated from gateway.proto. -->
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
  </dependencies>
</project>
