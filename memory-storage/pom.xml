<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-memory-storage</artifactId>
  <description>In-memory files and an in-memory storage engine, for the simulator and tests.</description>

  <properties>
    <intervalkv.isTool>true</intervalkv.isTool>
    <maven.deploy.skip>true</maven.deploy.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
