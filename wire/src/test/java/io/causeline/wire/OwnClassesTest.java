package io.causeline.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnClassesTest {
  private static final String USES_PEKKO = "Lorg/apache/pekko/actor/ActorRef;";

  @TempDir Path folder;

  @Test
  void aLibrarysNamesakeIsNotTheApplications() throws IOException {
    List<Path> classPath =
        List.of(
            jar("app.jar", Map.of("com/acme/docks/Dock.class", USES_PEKKO)),
            jar("protocol.jar", Map.of("com/acme/protocol/Replies$Done$.class", "")),
            jar("guava.jar", Map.of("com/google/AbstractFuture$Failure.class", "")),
            jar("pekko.jar", Map.of("org/apache/pekko/Done.class", USES_PEKKO)),
            jar("commons.jar", Map.of("org/apache/commons/Done.class", "")),
            folder.resolve("missing.jar"));
    assertThat(new OwnClasses(classPath).named(Set.of("Done", "Failure")))
        .containsExactly("com.acme.protocol.Replies$Done$");
  }

  @Test
  void itFollowsAManifestAndLooksInsideABootJar() throws IOException {
    Files.createDirectories(folder.resolve("classes/freight/docks"));
    Files.writeString(folder.resolve("classes/freight/docks/Main$Ack$1.class"), "");
    Path boot =
        jar(
            "boot.jar",
            Map.of(
                "META-INF/MANIFEST.MF", "Class-Path: classes/ boot.jar\n",
                "BOOT-INF/classes/freight/Done.class", "Lakka/Done;"));
    assertThat(new OwnClasses(List.of(boot)).named(Set.of("Done", "Ack")))
        .containsExactlyInAnyOrder("freight.Done", "freight.docks.Main$Ack");
  }

  @Test
  void aCaseOfAScala3EnumIsFoundThoughItHasNoClass() throws IOException {
    Map<String, String> files =
        Map.of(
            "scala/reflect/Enum.class", "",
            "freight/Dock.class", USES_PEKKO,
            "freight/Reply$.class", "fromOrdinal\1\0\4Done\1\0\7Refused",
            "freight/Reply$$anon$1.class", "");
    assertThat(new OwnClasses(List.of(jar("app.jar", files))).named(Set.of("Done", "Ref")))
        .containsExactly("freight.Reply$Done");
  }

  private Path jar(String name, Map<String, String> files) throws IOException {
    try (var out = new ZipOutputStream(Files.newOutputStream(folder.resolve(name)))) {
      for (var file : files.entrySet()) {
        out.putNextEntry(new ZipEntry(file.getKey()));
        out.write(file.getValue().getBytes(UTF_8));
      }
    }
    return folder.resolve(name);
  }
}
