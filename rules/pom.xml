<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-rules</artifactId>
  <description>The rule language: grammar, compiler and plan.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.antlr</groupId><artifactId>antlr4-runtime</artifactId><version>4.13.2</version></dependency>
    <dependency><groupId>org.apache.commons</groupId><artifactId>commons-text</artifactId><version>1.15.0</version></dependency>
    <dependency><groupId>io.github.classgraph</groupId><artifactId>classgraph</artifactId><version>4.8.200</version></dependency>
    <!-- The tests compile a small application, and compare the check with what an agent reads from it. -->
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-recorder</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala-compiler</artifactId><version>2.13.18</version><scope>test</scope></dependency>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala3-compiler_3</artifactId><version>3.3.6</version><scope>test</scope></dependency>
    <dependency><groupId>com.thesamet.scalapb</groupId><artifactId>scalapb-runtime_2.13</artifactId><version>0.11.20</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster-sharding-typed_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-persistence-typed_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin><groupId>org.antlr</groupId><artifactId>antlr4-maven-plugin</artifactId></plugin>
      <!-- Scala's compilers run once and briefly, so optimising them costs more than it saves. -->
      <plugin><artifactId>maven-surefire-plugin</artifactId><configuration><argLine>-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xms256m --add-opens=java.base/java.util=ALL-UNNAMED</argLine></configuration></plugin>
    </plugins>
  </build>
</project>
