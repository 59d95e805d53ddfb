<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.causeline</groupId>
  <artifactId>causeline-agent-test-framework</artifactId>
  <version>0.8.0</version>
  <packaging>pom</packaging>
  <description>The test applications' jars for one framework. agent/matrix sets group, product, release, http and aeron.</description>
  <dependencies>
    <dependency><groupId>${group}</groupId><artifactId>${product}-cluster-sharding-typed_2.13</artifactId><version>${release}</version></dependency>
    <dependency><groupId>${group}</groupId><artifactId>${product}-persistence-typed_2.13</artifactId><version>${release}</version></dependency>
    <dependency><groupId>${group}</groupId><artifactId>${product}-serialization-jackson_2.13</artifactId><version>${release}</version></dependency>
    <dependency><groupId>${group}</groupId><artifactId>${product}-testkit_2.13</artifactId><version>${release}</version></dependency>
    <dependency><groupId>${group}</groupId><artifactId>${product}-actor-testkit-typed_2.13</artifactId><version>${release}</version></dependency>
    <dependency><groupId>${group}</groupId><artifactId>${product}-http_2.13</artifactId><version>${http}</version></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty-shaded</artifactId><version>1.85.1</version></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-stub</artifactId><version>1.85.1</version></dependency>
    <dependency><groupId>org.playframework</groupId><artifactId>shaded-asynchttpclient</artifactId><version>3.0.10</version></dependency>
    <dependency><groupId>com.esotericsoftware</groupId><artifactId>kryo</artifactId><version>5.7.1</version></dependency>
    <dependency><groupId>io.aeron</groupId><artifactId>aeron-driver</artifactId><version>${aeron}</version></dependency>
  </dependencies>
</project>
