package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountsTest {
  @Test
  void onlyAFolderOnAVolumeThatIsNotMountedIsRefused(@TempDir Path temporary) throws IOException {
    Path root = temporary.toRealPath();
    Path point = Files.createDirectory(root.resolve("my data"));
    Path link = Files.createSymbolicLink(root.resolve("link"), point);
    String entry = "/dev/sdb " + point.toString().replace(" ", "\\040") + " ext4 nofail 0 0\n";
    Path wanted = Files.writeString(root.resolve("fstab"), "#/dev/sda " + root + "\n\n" + entry);
    Path present = Files.createFile(root.resolve("mounts"));
    var mounts = new Mounts(wanted, present);

    assertThatIOException()
        .isThrownBy(() -> mounts.requireMounted(link.resolve("monitor")))
        .withMessageContaining("is not mounted");
    mounts.requireMounted(root.resolve("my data too"));
    Files.writeString(present, entry);
    mounts.requireMounted(link.resolve("monitor"));
  }
}
