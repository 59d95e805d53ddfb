<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>causeline-cli</artifactId>
  <description>The causeline command.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-monitor</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-verifier</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
</project>
