<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.causeline</groupId><artifactId>causeline-parent</artifactId><version>0.8.0</version></parent>
  <artifactId>causeline-bench</artifactId>
  <description>Benchmarks. Run them with bench/run.</description>
  <dependencies>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-wire</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-rules</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-engine</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-monitor</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.causeline</groupId><artifactId>causeline-simulator</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-cluster-sharding-typed_2.13</artifactId><version>${pekko.version}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-serialization-jackson_2.13</artifactId><version>${pekko.version}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-remote_2.13</artifactId><version>${pekko.version}</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-persistence-typed_2.13</artifactId><version>${pekko.version}</version></dependency>
    <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-api</artifactId><version>1.68.0</version></dependency>
    <dependency><groupId>io.projectreactor</groupId><artifactId>reactor-core</artifactId><version>3.9.0</version></dependency>
    <dependency><groupId>io.reactivex.rxjava3</groupId><artifactId>rxjava</artifactId><version>3.1.10</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
  </dependencies>
  <profiles>
    <!-- Set by bench/run, so that an ordinary build does not pay for the jars. -->
    <profile>
      <id>runnable</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase><goals><goal>copy</goal></goals>
                <configuration>
                  <artifactItems>
                    <artifactItem><groupId>io.opentelemetry.javaagent</groupId><artifactId>opentelemetry-javaagent</artifactId><version>2.34.0</version></artifactItem>
                  </artifactItems>
                  <stripVersion>true</stripVersion>
                  <outputDirectory>${project.build.directory}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-shade-plugin</artifactId>
            <executions>
              <execution>
                <phase>package</phase><goals><goal>shade</goal></goals>
                <configuration>
                  <outputFile>${project.build.directory}/causeline-bench.jar</outputFile>
                  <createDependencyReducedPom>false</createDependencyReducedPom>
                  <transformers>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer"><resource>reference.conf</resource></transformer>
                    <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                      <mainClass>io.causeline.bench.Benchmarks</mainClass>
                    </transformer>
                  </transformers>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
