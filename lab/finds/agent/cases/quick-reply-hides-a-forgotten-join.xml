<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>cases</groupId><artifactId>cases</artifactId><version>1</version>
  <dependencies>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala-compiler</artifactId><version>2.13.18</version></dependency>
    <dependency><groupId>org.apache.pekko</groupId><artifactId>pekko-stream-typed_2.13</artifactId><version>1.7.0</version></dependency>
    <dependency><groupId>dev.zio</groupId><artifactId>zio_2.13</artifactId><version>2.1.27</version></dependency>
  </dependencies>
</project>
