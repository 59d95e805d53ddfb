<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.2.0</version></parent>
  <artifactId>causeline-rules</artifactId>
  <description>The rule language: grammar, compiler and plan.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.antlr</groupId><artifactId>antlr4-runtime</artifactId><version>4.13.2</version></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-text</artifactId><version>1.15.0</version></dependency>
    <dependency><groupId>io.github.classgraph</groupId><artifactId>classgraph</artifactId><version>4.8.200</version></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin><groupId>org.antlr</groupId><artifactId>antlr4-maven-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
