<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.causeline</groupId><artifactId>effects-for-scala-3</artifactId><version>1</version>
  <packaging>pom</packaging>
  <properties><cats>3.6.3</cats><zio>2.1.27</zio></properties>
  <dependencies>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala3-library_3</artifactId><version>3.3.6</version></dependency>
    <dependency><groupId>org.scala-lang</groupId><artifactId>scala-library</artifactId><version>2.13.18</version></dependency>
    <dependency><groupId>org.typelevel</groupId><artifactId>cats-effect_3</artifactId><version>${cats}</version></dependency>
    <dependency><groupId>dev.zio</groupId><artifactId>zio_3</artifactId><version>${zio}</version></dependency>
  </dependencies>
</project>
