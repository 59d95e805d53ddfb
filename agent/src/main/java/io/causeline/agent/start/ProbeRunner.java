package io.causeline.agent.start;

import io.causeline.agent.trace.Node;
import io.causeline.agent.weave.Hook.Probed;
import io.causeline.agent.weave.Rebrand;
import io.causeline.agent.weave.Site;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.util.List;

/**
 * Shows that the hooks fire. A compiler that inlines a hooked method leaves the hook in place and
 * silent, so the only proof is to run a small private actor system and watch.
 */
public final class ProbeRunner extends ClassLoader {
  /**
   * The probe runs under another name, since the JVM may look its own up in the bootstrap loader.
   */
  private static final String PACKAGE = "io.causeline.probe.";

  private static final String SOURCE_PACKAGE = "io.causeline.agent.probe.";

  private static final long WAIT_MILLIS = 10_000;

  private final boolean akka;

  private ProbeRunner(Class<?> actorSystem) {
    super("causeline-probe", actorSystem.getClassLoader());
    akka = actorSystem.getName().startsWith("akka.");
  }

  /**
   * Probes the copy of the framework that this class is from. It waits for the verdict, so that no
   * step is taken for exact before then, but not for long.
   */
  public static void probe(Class<?> actorSystem, List<Site> sites) {
    probe(actorSystem, sites, WAIT_MILLIS);
  }

  /** A wait of 0 has no limit but the probe's own. */
  public static void probe(Class<?> actorSystem, List<Site> sites, long waitMillis) {
    Thread thread = new Thread(() -> new ProbeRunner(actorSystem).run(sites), "causeline-probe");
    thread.setDaemon(true);
    thread.start();
    try {
      thread.join(waitMillis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether this thread is the one that runs the probe. */
  public static boolean isProbing() {
    return Thread.currentThread().getContextClassLoader() instanceof ProbeRunner;
  }

  private void run(List<Site> sites) {
    try {
      Thread.currentThread().setContextClassLoader(this);
      String root = akka ? "akka" : "org/apache/pekko";
      boolean typed = getResource(root + "/actor/typed/Behavior.class") != null;
      loadClass(PACKAGE + "Probe").getMethod("run", boolean.class).invoke(null, typed);
      List<String> silent =
          sites.stream()
              .filter(
                  site ->
                      site.hook().probed() == Probed.CLASSIC
                          || (typed && site.hook().probed() == Probed.TYPED))
              .filter(site -> !site.hasFired())
              .map(Site::name)
              .toList();
      if (!silent.isEmpty()) {
        Node.blind("the start-up probe found hooks that do not fire: " + silent);
      }
    } catch (Throwable failure) {
      Throwable cause = failure instanceof InvocationTargetException e ? e.getCause() : failure;
      Node.blind("the start-up probe failed: " + cause);
    }
  }

  /**
   * The probe's classes must link against the application's framework, so they are defined here.
   */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(PACKAGE)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String file = name.replace(PACKAGE, SOURCE_PACKAGE).replace('.', '/') + ".class";
      try (InputStream in = getSystemResourceAsStream(file)) {
        if (in == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] renamed = Rebrand.move(in.readAllBytes(), SOURCE_PACKAGE, PACKAGE, text -> text);
        byte[] bytes = akka ? Rebrand.toAkka(renamed) : renamed;
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
