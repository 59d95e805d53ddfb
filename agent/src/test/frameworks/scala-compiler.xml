<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.causeline</groupId>
  <artifactId>causeline-agent-test-compiler</artifactId>
  <version>0.8.0</version>
  <packaging>pom</packaging>
  <description>The compiler with which agent/on-jars compiles the scenarios.</description>
  <dependencies>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala-compiler</artifactId><version>2.13.18</version></dependency>
  </dependencies>
</project>
