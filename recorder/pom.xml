<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-recorder</artifactId>
  <description>Records a node's events and ships them. Knows no actor runtime.</description>
  <properties><opens>--add-opens=java.base/java.util=ALL-UNNAMED</opens></properties>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <!-- Each new shape of concatenation would otherwise be linked while the application starts. -->
        <configuration><compilerArgs combine.children="append"><arg>-XDstringConcat=inline</arg></compilerArgs></configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <!-- As in the agent. -->
          <execution>
            <id>default-test</id>
            <configuration><argLine>${argLine} ${opens} --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED -Ddirect=true</argLine></configuration>
          </execution>
          <execution>
            <id>without-direct-access</id>
            <goals><goal>test</goal></goals>
            <configuration><argLine>${argLine} ${opens}</argLine><includes><include>ClassBitsTest,DirectTest,FieldsTest,PayloadTest</include></includes><reportNameSuffix>indirect</reportNameSuffix></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
