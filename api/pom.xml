<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-api</artifactId>
  <description>The HTTP API, its client, and the integrations.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-report</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-ledger</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.javalin</groupId><artifactId>javalin</artifactId><version>7.3.0</version></dependency>
    <dependency><groupId>com.nimbusds</groupId><artifactId>oauth2-oidc-sdk</artifactId><version>11.39</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-exposition-textformats</artifactId><version>1.4.3</version></dependency>
    <dependency><groupId>io.opentelemetry.proto</groupId><artifactId>opentelemetry-proto</artifactId><version>1.8.0-alpha</version><scope>test</scope></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java-util</artifactId><version>4.32.0</version><scope>test</scope></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-pkitesting</artifactId><scope>test</scope></dependency>
  </dependencies>
  <build>
    <resources>
      <resource><directory>../web/src</directory><targetPath>web</targetPath><excludes><exclude>**/*.d.ts</exclude></excludes></resource>
    </resources>
  </build>
</project>
