<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.1.0</version></parent>
  <artifactId>causeline-rules</artifactId>
  <description>The rule language: grammar, compiler and plan.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
