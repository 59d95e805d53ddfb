package testapp;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;

/** Runs a plugin whose loader hides the agent by the very method that the JVM calls. */
public final class PluginApp {
  private static final String PLUGIN = "testapp.PluginApp$Plugin";

  /** It is a task, and sends a message, so two transformers would change it. */
  public static final class Plugin implements Consumer<ActorRef>, Runnable {
    @Override
    public void accept(ActorRef target) {
      target.tell("hello", ActorRef.noSender());
    }

    @Override
    public void run() {}
  }

  private static final class Isolating extends ClassLoader {
    @Override
    public Class<?> loadClass(String name) throws ClassNotFoundException {
      if (name.startsWith("io.")) {
        throw new ClassNotFoundException(name);
      } else if (!name.equals(PLUGIN)) {
        return getParent().loadClass(name);
      }
      try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = file.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private PluginApp() {}

  @SuppressWarnings("unchecked")
  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          ActorRef sink = Doer.sink(ActorSystem.create("plugin", Scene.config("")), "sink");
          Object plugin = new Isolating().loadClass(PLUGIN).getConstructor().newInstance();
          ((Consumer<ActorRef>) plugin).accept(sink);
        });
  }
}
