package io.causeline.agent.weave;

import io.causeline.agent.trace.Carrier;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What is done to one class. */
final class Target {
  /** With dots, and with the framework's root package. */
  final String name;

  final Artifact artifact;
  final List<Site> sites = new ArrayList<>();
  final List<Graft> grafts = new ArrayList<>();

  /**
   * A try at weaving a class.
   *
   * @param woven null if it has failed
   * @param fits false if a hook or a field is missing that its artifact cannot do without
   */
  record Attempt(byte @Nullable [] woven, boolean fits) {}

  /**
   * A class file that was woven.
   *
   * @param hooked the methods that each site has been woven into
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Trial(
      WeakReference<ClassLoader> loader,
      byte[] original,
      byte[] woven,
      Map<Site, Set<String>> hooked) {}

  /** The class may never be loaded. */
  private volatile @Nullable SoftReference<Trial> tried;

  Target(String name) {
    this.name = name;
    artifact = Artifact.of(name);
  }

  /** A class may also be listed only as a sign, whose loading has its artifact checked. */
  boolean isChanged() {
    return !sites.isEmpty() || !grafts.isEmpty();
  }

  /**
   * Owns up to whatever is missing.
   *
   * @param isLoaded whether it is too late for fields
   * @param has whether the class of a {@link Hook#neededWith} is there
   */
  Attempt weave(
      @Nullable ClassLoader loader, byte[] bytes, boolean isLoaded, Predicate<String> has) {
    try {
      Trial trial = trial(loader, bytes, isLoaded);
      return new Attempt(trial.woven(), fits(trial, has));
    } catch (Throwable failure) {
      return new Attempt(null, cannotBeHooked(failure));
    }
  }

  private Trial trial(@Nullable ClassLoader loader, byte[] bytes, boolean isLoaded)
      throws ClassNotFoundException {
    checkSeesAgent(loader);
    ClassWeaver weaver = new ClassWeaver(bytes, isLoaded ? List.of() : grafts, sites);
    return new Trial(new WeakReference<>(loader), bytes, weaver.weave(), weaver.hooked);
  }

  private boolean fits(Trial trial, Predicate<String> has) {
    boolean fits = true;
    for (Map.Entry<Site, Set<String>> hooked : trial.hooked().entrySet()) {
      Site site = hooked.getKey();
      for (String missing : site.missing(name, hooked.getValue(), has)) {
        fits &= artifact.miss(site, name + " has no method " + missing);
      }
    }
    return fits;
  }

  private boolean cannotBeHooked(Throwable failure) {
    return missWhole(name + " could not be hooked: " + failure);
  }

  /** Weaves a file ahead of {@link #tryOut}, and owns up to nothing. */
  void rehearse(ClassLoader loader, byte[] bytes) throws ClassNotFoundException {
    tried = new SoftReference<>(trial(loader, bytes, false));
  }

  /** The file of this loader's that has been woven, if one has. */
  byte @Nullable [] rehearsed(ClassLoader loader) {
    Trial trial = trialOf(loader);
    return trial == null ? null : trial.original();
  }

  /** As {@link #weave}, for a file that may be loaded next. */
  boolean tryOut(ClassLoader loader, byte[] bytes, Predicate<String> has) {
    try {
      Trial known = trialOf(loader);
      Trial trial =
          known != null && known.original() == bytes ? known : trial(loader, bytes, false);
      boolean fits = fits(trial, has);
      tried = fits ? new SoftReference<>(trial) : null;
      return fits;
    } catch (Throwable failure) {
      return cannotBeHooked(failure);
    }
  }

  private @Nullable Trial trialOf(@Nullable ClassLoader loader) {
    SoftReference<Trial> kept = tried;
    Trial trial = kept == null ? null : kept.get();
    return trial != null && trial.loader().refersTo(loader) ? trial : null;
  }

  /**
   * What {@link #tryOut} has made of this loader's same bytes, if anything. It gives that only
   * once.
   */
  byte @Nullable [] takeTried(@Nullable ClassLoader loader, byte[] bytes) {
    Trial trial = trialOf(loader);
    tried = null;
    return trial != null && Arrays.equals(trial.original(), bytes) ? trial.woven() : null;
  }

  /** Whether weaving it needs a digest, and so the JDK's providers of security. */
  boolean needsDigest() {
    return ClassWeaver.gainsMethods(name, grafts);
  }

  /** Where the loader hides the agent, a rewritten class would fail to link. */
  static void checkSeesAgent(@Nullable ClassLoader loader) throws ClassNotFoundException {
    if (Class.forName(Carrier.class.getName(), false, loader) != Carrier.class) {
      throw new LinkageError("its class loader has another copy of the agent");
    }
  }

  /** As {@link Artifact#miss}, for all that the class was to get. */
  boolean missWhole(String reason) {
    boolean fits = !sites.isEmpty() || artifact.miss(null, reason);
    for (Site site : sites) {
      fits &= artifact.miss(site, reason);
    }
    return fits;
  }
}
