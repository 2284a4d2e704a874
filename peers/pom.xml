<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.intervalkv</groupId>
    <artifactId>intervalkv-parent</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>intervalkv-peers</artifactId>
  <description>Runs the reservation workload on other databases. No module depends on this one.</description>

  <properties>
    <intervalkv.isTool>true</intervalkv.isTool>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.intervalkv</groupId>
      <artifactId>intervalkv-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.15</version>
    </dependency>
    <dependency>
      <groupId>org.foundationdb</groupId>
      <artifactId>fdb-java</artifactId>
      <version>7.3.79</version>
    </dependency>
  </dependencies>

  <build>
    <finalName>intervalkv-peers</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
