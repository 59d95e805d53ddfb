<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-ledger</artifactId>
  <description>Reports, gaps, rules and the roster, replicated with Raft.</description>
  <properties>
    <ratis.version>3.3.0</ratis.version>
    <rocksdb.platform/>
  </properties>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-report</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.apache.ratis</groupId><artifactId>ratis-server</artifactId><version>${ratis.version}</version></dependency>
    <dependency><groupId>org.apache.ratis</groupId><artifactId>ratis-grpc</artifactId><version>${ratis.version}</version></dependency>
    <dependency><groupId>org.apache.ratis</groupId><artifactId>ratis-metrics-default</artifactId><version>${ratis.version}</version><scope>runtime</scope></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>10.10.1.1</version><classifier>${rocksdb.platform}</classifier></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version><scope>test</scope></dependency>
  </dependencies>
  <profiles>
    <!-- RocksDB for every platform is 84 MB, which only a release needs. The later profile wins. -->
    <profile>
      <id>linux-x86-64</id>
      <activation>
        <os><name>Linux</name><arch>amd64</arch></os>
        <file><exists>/lib64/ld-linux-x86-64.so.2</exists></file>
      </activation>
      <properties><rocksdb.platform>linux64</rocksdb.platform></properties>
    </profile>
    <profile>
      <id>release</id>
      <properties><rocksdb.platform/></properties>
    </profile>
  </profiles>
</project>
