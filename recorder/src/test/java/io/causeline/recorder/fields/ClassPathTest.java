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
    URL[] inner = {jar(folder.resolve("protocol.jar"), "freight/Stowed.class", "Lakka/Done;")};
    try (URLClassLoader loader = new URLClassLoader(inner, null)) {
      assertThat(new ClassPath(loader).list().named(Set.of("Stowed")))
          .containsExactly("freight.Stowed");
    }
  }

  @Test
  void aWarsClassesShowWhoseAMessageInItsLibrariesIs(@TempDir Path folder) throws IOException {
    URL war = jar(folder.resolve("app.war"), "WEB-INF/classes/freight/Dock.class", "Lakka/Done;");
    URL protocol = jar(folder.resolve("protocol.jar"), "freight/protocol/Done.class", "");
    URL[] inner = {URI.create(war + "WEB-INF/classes/").toURL(), protocol};
    try (URLClassLoader loader = new URLClassLoader(inner, null)) {
      assertThat(new ClassPath(loader).list().named(Set.of("Done")))
          .containsExactly("freight.protocol.Done");
    }
  }

  private static URL jar(Path file, String entry, String content) throws IOException {
    try (var out = new ZipOutputStream(Files.newOutputStream(file))) {
      out.putNextEntry(new ZipEntry("WEB-INF/classes/"));
      out.putNextEntry(new ZipEntry(entry));
      out.write(content.getBytes(UTF_8));
    }
    return URI.create("jar:" + file.toUri() + "!/").toURL();
  }

  @Test
  void aLoaderThatNamesNoPlacesMayHaveANamesake(@TempDir Path folder) throws IOException {
    URL framework = jar(folder.resolve("akka.jar"), "akka/actor/ActorSystem.class", "");
    try (URLClassLoader hidden = new URLClassLoader(new URL[] {framework}, null)) {
      ClassLoader container =
          new ClassLoader(null) {
            @Override
            protected URL findResource(String name) {
              return hidden.findResource(name);
            }
          };
      assertThat(fitOfDone(container)).isEqualTo(Namesakes.Fit.MAYBE);
      assertThat(fitOfDone(hidden)).isEqualTo(Namesakes.Fit.YES);
    }
  }

  private static Namesakes.Fit fitOfDone(ClassLoader loader) {
    var done = new CapturePlan.Capture(EventKind.SEND, null, "Done", List.of());
    var plan = new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), List.of(done));
    return new ClassPath(loader).namesakesFor(plan, null).fit("Done", "akka.Done");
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
