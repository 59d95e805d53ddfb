package io.causeline.recorder.fields;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPathTest {
  @Test
  void aJarThatOnlyItsLoaderCanOpenIsRead(@TempDir Path folder) throws IOException {
    Path jar = folder.resolve("protocol.jar");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new ZipEntry("freight/Stowed.class"));
      out.write("Lakka/Done;".getBytes(UTF_8));
    }
    URL[] inner = {URI.create("jar:" + jar.toUri() + "!/").toURL()};
    try (URLClassLoader loader = new URLClassLoader(inner, null)) {
      assertThat(new ClassPath(loader).list().named(Set.of("Stowed")))
          .containsExactly("freight.Stowed");
    }
  }

  @Test
  void anAddressThatIsNoPathDoesNotStopTheAgent() throws IOException {
    URL[] odd = {
      URI.create("file:plugins/").toURL(),
      URI.create("file://elsewhere/lib/").toURL(),
      URI.create("file:/lib/%00.jar").toURL()
    };
    try (URLClassLoader loader = new URLClassLoader(odd, null)) {
      assertThat(new ClassPath(loader).list().named(Set.of("NoSuchMessage"))).isEmpty();
    }
  }
}
