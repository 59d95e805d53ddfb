package io.causeline.recorder.fields;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClassPathTest {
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
