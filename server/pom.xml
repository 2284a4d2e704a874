<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-server</artifactId>
  <description>The shard state machine, the metadata service and the node runtime.</description>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
