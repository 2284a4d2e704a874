<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-history</artifactId>
  <description>The history checker of the benchmark and the simulator.</description>

  <properties>
    <intervalkv.isTool>true</intervalkv.isTool>
  </properties>
</project>
