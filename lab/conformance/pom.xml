<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>causeline-conformance</artifactId>
  <description>Sets the engine against the verifier on random rules, runs and faults.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-verifier</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-replay</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
