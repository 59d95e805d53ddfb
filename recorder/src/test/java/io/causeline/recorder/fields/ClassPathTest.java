package io.causeline.recorder.fields;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.OwnClasses;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  void aFolderThatIsTooLargeToListMayHaveANamesake(@TempDir Path folder) throws IOException {
    for (int i = 0; i < 50_000; i++) {
      Files.createFile(folder.resolve("file" + i));
    }
    var done = new CapturePlan.Capture(EventKind.SEND, null, "Done", List.of());
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), List.of(done));
    try (URLClassLoader loader = new URLClassLoader(new URL[] {folder.toUri().toURL()}, null)) {
      Namesakes namesakes = new ClassPath(loader).namesakesFor(plan, null);
      assertThat(namesakes.fit("Done", "akka.Done")).isEqualTo(Namesakes.Fit.MAYBE);
      assertThat(namesakes.fit("akka.Done", "akka.Done")).isEqualTo(Namesakes.Fit.YES);
    }
  }

  @Test
  void theThreadThatMeetsANamesakeReadsNoFile(@TempDir Path folder) throws IOException {
    Files.writeString(Files.createDirectory(folder.resolve("freight")).resolve("Done.class"), "");
    Set<Thread> readers = ConcurrentHashMap.newKeySet();
    new MessageSearch(
            new OwnClasses(List.of(folder)),
            (file, names, loader) -> readers.add(Thread.currentThread()),
            new WeakReference<>(null))
        .isMessage("freight.Done");
    assertThat(readers).doesNotContain(Thread.currentThread());
  }

  @Test
  void theAnswerIsThereByTheTimeThatThePlanApplies(@TempDir Path folder) throws IOException {
    for (String name : List.of("freight/Ack", "freight/Duration", "freight/Stowed", "akka/Ack")) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name + ".class"), "");
    }
    Set<String> sought = ConcurrentHashMap.newKeySet();
    var search =
        new MessageSearch(
            new OwnClasses(List.of(folder)),
            (file, names, loader) -> sought.addAll(names),
            new WeakReference<>(null));
    search.prepareFor(Set.of("freight.Ack", "freight.Duration", "freight.Stowed"));
    assertThat(sought).containsOnly("freight.Ack", "freight.Duration");
    assertThat(search.isMessage("freight.Ack")).isEqualTo(Namesakes.Fit.YES);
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
