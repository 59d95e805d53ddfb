<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.6.0</version></parent>
  <artifactId>causeline-agent</artifactId>
  <description>The Java agent: hooks for Pekko and Akka.</description>
  <properties><agent.forks>2</agent.forks></properties>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-recorder</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-commons</artifactId><version>9.11.1</version></dependency>
    <dependency><groupId>com.github.spotbugs</groupId><artifactId>spotbugs-annotations</artifactId><version>4.9.8</version><scope>provided</scope></dependency>
    <!-- Only the start-up probe is compiled against the framework. -->
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-actor-typed_2.13</artifactId><version>${pekko.version}</version><scope>provided</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster-sharding-typed_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-persistence-typed_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-serialization-jackson_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-testkit_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-actor-testkit-typed_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-http_2.13</artifactId><version>1.3.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-stream_2.13</artifactId><version>${pekko.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-connectors-kafka_2.13</artifactId><version>1.1.0</version><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-netty-shaded</artifactId><version>1.85.1</version><scope>test</scope></dependency>
    <dependency><groupId>io.grpc</groupId><artifactId>grpc-stub</artifactId><version>1.85.1</version><scope>test</scope></dependency>
    <dependency><groupId>com.esotericsoftware</groupId><artifactId>kryo</artifactId><version>5.7.1</version><scope>test</scope></dependency>
    <dependency><groupId>io.opentelemetry.javaagent</groupId><artifactId>opentelemetry-javaagent</artifactId><version>2.34.0</version><scope>test</scope></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.junit.platform</groupId><artifactId>junit-platform-launcher</artifactId><scope>test</scope></dependency>
    <!-- Akka's stages are this library's. -->
    <dependency><groupId>org.scala-lang.modules</groupId><artifactId>scala-java8-compat_2.13</artifactId><version>1.0.0</version><scope>test</scope></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <!-- Each new shape of concatenation would otherwise be linked while the application starts. -->
        <configuration><compilerArgs combine.children="append"><arg>-XDstringConcat=inline</arg></compilerArgs></configuration>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration><excludes><exclude>io/causeline/agent/Agent.java</exclude></excludes></configuration>
          </execution>
          <execution>
            <id>entry-for-java-8</id>
            <goals><goal>compile</goal></goals>
            <configuration>
              <release>8</release>
              <includes><include>io/causeline/agent/Agent.java</include></includes>
              <compilerArgs combine.self="override"><arg>-Xlint:-options</arg></compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>shade</goal></goals>
            <configuration>
              <outputFile>${project.build.directory}/causeline-agent.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <relocations>
                <relocation><pattern>org.objectweb.asm</pattern><shadedPattern>io.causeline.agent.shaded.asm</shadedPattern></relocation>
                <relocation><pattern>io.causeline.recorder.jit</pattern><shadedPattern>jdk.internal.vm.annotation</shadedPattern></relocation>
                <relocation><pattern>io.causeline.recorder.misc</pattern><shadedPattern>jdk.internal.misc</shadedPattern></relocation>
                <relocation><pattern>io.causeline.recorder</pattern><shadedPattern>io.causeline.agent.shaded.recorder</shadedPattern></relocation>
                <relocation><pattern>io.causeline.wire</pattern><shadedPattern>io.causeline.agent.shaded.wire</shadedPattern></relocation>
              </relocations>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes><exclude>module-info.class</exclude><exclude>io/causeline/recorder/jit/**</exclude><exclude>io/causeline/recorder/misc/**</exclude><exclude>META-INF/maven/**</exclude><exclude>META-INF/MANIFEST.MF</exclude></excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <manifestEntries>
                    <Premain-Class>io.causeline.agent.Agent</Premain-Class>
                    <Boot-Class-Path>causeline-agent.jar</Boot-Class-Path>
                    <Can-Retransform-Classes>true</Can-Retransform-Classes>
                  </manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <!-- The cluster tests mostly wait, so two at once suit even two cores. -->
        <configuration><forkCount>${agent.forks}</forkCount></configuration>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <!-- A build that runs no test does not fetch Scala's compiler. -->
    <profile>
      <id>scala-tests</id>
      <activation><property><name>!skipTests</name></property></activation>
      <build>
        <plugins>
          <plugin>
            <groupId>net.alchim31.maven</groupId><artifactId>scala-maven-plugin</artifactId><version>4.9.2</version>
            <executions><execution><goals><goal>testCompile</goal></goals></execution></executions>
            <configuration>
              <recompileMode>all</recompileMode>
              <checkMultipleScalaVersions>false</checkMultipleScalaVersions>
              <scalaVersion>2.13.18</scalaVersion>
              <args><arg>-Werror</arg></args>
              <jvmArgs><jvmArg>-XX:TieredStopAtLevel=1</jvmArg></jvmArgs>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
