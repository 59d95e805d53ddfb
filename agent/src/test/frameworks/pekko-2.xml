<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.causeline</groupId>
  <artifactId>causeline-agent-test-pekko-2</artifactId>
  <version>0.8.0</version>
  <packaging>pom</packaging>
  <description>The test applications' jars for Pekko 2: only the modules that the agent supports there.</description>
  <properties><pekko>2.0.0</pekko></properties>
  <dependencies>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-actor-typed_2.13</artifactId><version>${pekko}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-stream_2.13</artifactId><version>${pekko}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-remote_2.13</artifactId><version>${pekko}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster_2.13</artifactId><version>${pekko}</version><exclusions><exclusion><groupId>org.apache.pekko</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster-typed_2.13</artifactId><version>${pekko}</version><exclusions><exclusion><groupId>org.apache.pekko</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster-tools_2.13</artifactId><version>${pekko}</version><exclusions><exclusion><groupId>org.apache.pekko</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-distributed-data_2.13</artifactId><version>${pekko}</version><exclusions><exclusion><groupId>org.apache.pekko</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-persistence_2.13</artifactId><version>${pekko}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-persistence-typed_2.13</artifactId><version>${pekko}</version><exclusions><exclusion><groupId>org.apache.pekko</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-serialization-jackson_2.13</artifactId><version>${pekko}</version></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty-shaded</artifactId><version>1.85.1</version></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-stub</artifactId><version>1.85.1</version></dependency>
    <dependency><groupId>org.playframework</groupId><artifactId>shaded-asynchttpclient</artifactId><version>3.0.10</version></dependency>
    <dependency><groupId>com.esotericsoftware</groupId><artifactId>kryo</artifactId><version>5.7.1</version></dependency>
  </dependencies>
</project>
