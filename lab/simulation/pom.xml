<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>causeline-simulation</artifactId>
  <description>Five monitors on one thread, in simulated time, under seeded faults.</description>
  <properties><forkCount>${unit.forks}</forkCount><jar.skipIfEmpty>true</jar.skipIfEmpty></properties>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-monitor</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-monitor</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-recorder</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
  </dependencies>
</project>
