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
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId></dependency>
    <!-- Built first so that they can be packed beside the command, but never on its class path. -->
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-agent</artifactId><version>${project.version}</version><type>pom</type><scope>test</scope><exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-dispatch</artifactId><version>${project.version}</version><type>pom</type><scope>test</scope><exclusions><exclusion><groupId>*</groupId><artifactId>*</artifactId></exclusion></exclusions></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId><version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase><goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>src/assembly/release.xml</descriptor></descriptors>
              <formats><format>dir</format></formats>
              <finalName>causeline</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
