package io.causeline.engine;

import static io.causeline.engine.Freight.CONFIRMED;
import static io.causeline.engine.Freight.PAID;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Freight.Ack;
import io.causeline.engine.Freight.Release;
import io.causeline.engine.Scene.Entity;
import io.causeline.engine.archive.MemoryFiles;
import io.causeline.rules.RuleException;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The scene of which each release has left its checkpoints, and the later ones their archives. */
abstract class OldScene {
  static final String RULES =
      PAID
          + CONFIRMED
          + """
          rule once {
            when Dock sends Release(shipment: s)
            must not be preceded by Dock sends Release(shipment: s) within 48h
          }
          """;

  final Scene scene;
  final SceneStudies studies;
  final Instant firstRelease;
  private final Entity dock;

  /** What each release saw before it wrote a whole checkpoint, and then its changes. */
  OldScene(Scene empty) throws RuleException {
    scene = empty;
    studies = new SceneStudies(scene, RULES);
    firstRelease = scene.now().plusSeconds(1);
    dock = scene.east.start("Dock", 1);
    scene.pass(ofSeconds(1));
    dock.receives(scene.west.start("Payment", 7).wakes().sends(new Ack(7))).sends(new Release(7));
    scene.west.start("Payment", 9).wakes().sends(new Ack(9));
    Entity yard = scene.west.start("Yard", 1);
    yard.receives(scene.west.start("Payment", 5).wakes().sends(new Ack(5)));
    scene.pass(ofSeconds(5));
    dock.receives(yard.wakes().sends("go on"));
    scene.pass(ofMinutes(5));
    scene.checkpoint(true);
    dock.receives(scene.west.start("Payment", 6).wakes().sends(new Ack(6)));
    scene.pass(ofMinutes(5));
    scene.checkpoint(false);
  }

  void upgradeFrom(String release) throws IOException {
    scene.restartMonitors();
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      assertThat(scene.adopt(partition, stored(release, partition))).isTrue();
    }
  }

  /** The first release's hour then ends, and that of these does not. */
  Instant releaseAll() {
    scene.pass(ofMinutes(1));
    for (int shipment = 9; shipment >= 5; shipment--) {
      dock.wakes().sends(new Release(shipment));
    }
    Instant released = scene.now();
    scene.pass(ofMinutes(55));
    return released;
  }

  List<String> reports() {
    return scene.reports().stream().map(it -> it.rule() + " " + it.bindings().get("s")).toList();
  }

  static MemoryFiles archive(String release, int monitor) throws IOException {
    var files = new MemoryFiles();
    String folder = "archive-" + monitor + "/";
    try (var zip = new ZipFile("src/test/resources/checkpoints-" + release + ".zip")) {
      for (ZipEntry file : zip.stream().filter(it -> it.getName().startsWith(folder)).toList()) {
        byte[] bytes = zip.getInputStream(file).readAllBytes();
        files.append(file.getName().substring(folder.length()), bytes, bytes.length);
      }
    }
    return files;
  }

  static List<byte[]> stored(String release, int partition) throws IOException {
    try (var zip = new ZipFile("src/test/resources/checkpoints-" + release + ".zip")) {
      return List.of(
          zip.getInputStream(zip.getEntry(partition + ".whole")).readAllBytes(),
          zip.getInputStream(zip.getEntry(partition + ".changes")).readAllBytes());
    }
  }
}
