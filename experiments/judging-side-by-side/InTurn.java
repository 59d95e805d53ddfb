import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** InTurn TAPE RULES NODES FROM TO CLASS_PATH...: the builds take each slice in turn. */
public final class InTurn {
  public static void main(String[] args) throws Exception {
    List<byte[]> batches = new ArrayList<>();
    var file = new BufferedInputStream(Files.newInputStream(Path.of(args[0])));
    try (var in = new DataInputStream(file)) {
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        batches.add(in.readNBytes(length));
      }
    }
    List<Object> builds = new ArrayList<>();
    for (String classPath : List.of(args).subList(5, args.length)) {
      List<URL> urls = new ArrayList<>();
      for (String entry : classPath.split(":")) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      builds.add(
          new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
              .loadClass("Build")
              .getConstructor(String.class, int.class, List.class)
              .newInstance(Files.readString(Path.of(args[1])), Integer.parseInt(args[2]), batches));
    }
    for (int slice = 1; slice <= 10 * Integer.parseInt(args[4]); slice++) {
      for (int turn = 0; turn < builds.size(); turn++) {
        ((Runnable) builds.get((slice + turn) % builds.size())).run();
      }
      if (slice == 10 * Integer.parseInt(args[3])) {
        builds.forEach(build -> ((Supplier<?>) build).get());
      }
    }
    builds.forEach(build -> System.out.println(((Supplier<?>) build).get()));
  }
}
