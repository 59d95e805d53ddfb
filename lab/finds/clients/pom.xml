<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>finds</groupId>
  <artifactId>teams</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.apache.pekko</groupId>
      <artifactId>pekko-actor_3</artifactId>
      <version>1.1.5</version>
    </dependency>
  </dependencies>
</project>
