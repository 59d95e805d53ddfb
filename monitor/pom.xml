<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-monitor</artifactId>
  <description>One monitor process: intake, relay and the engine's driver.</description>
  <properties><forkCount>${unit.forks}</forkCount></properties>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-engine</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-ledger</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-handler</artifactId></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-tcnative-boringssl-static</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>it.unimi.dsi</groupId><artifactId>fastutil-core</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-recorder</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-pkitesting</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId><version>4.3.0</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- lab/simulation uses the tests' disk and the ledger's store. -->
      <plugin><artifactId>maven-jar-plugin</artifactId><executions><execution><goals><goal>test-jar</goal></goals></execution></executions></plugin>
    </plugins>
  </build>
</project>
