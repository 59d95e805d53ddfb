package io.causeline.agent.weave;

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

  /** A class file that was tried, and what became of it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Trial(
      WeakReference<ClassLoader> loader, byte[] original, byte @Nullable [] woven) {}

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
   * @param has whether the signs of a {@link Hook#neededWith} hold
   */
  Attempt weave(
      @Nullable ClassLoader loader, byte[] bytes, boolean isLoaded, Predicate<String> has) {
    try {
      Transformer.checkSeesAgent(loader);
      ClassWeaver weaver = new ClassWeaver(bytes, isLoaded ? List.of() : grafts, sites);
      byte[] woven = weaver.weave();
      boolean fits = true;
      for (Map.Entry<Site, Set<String>> hooked : weaver.hooked.entrySet()) {
        Site site = hooked.getKey();
        for (String missing : site.missing(name, hooked.getValue(), has)) {
          fits &= artifact.miss(site, name + " has no method " + missing);
        }
      }
      return new Attempt(woven, fits);
    } catch (Throwable failure) {
      return new Attempt(null, missWhole(name + " could not be hooked: " + failure));
    }
  }

  /** As {@link #weave}, for a file that may be loaded next. */
  boolean tryOut(@Nullable ClassLoader loader, byte[] bytes, Predicate<String> has) {
    Attempt attempt = weave(loader, bytes, false, has);
    tried =
        attempt.fits()
            ? new SoftReference<>(new Trial(new WeakReference<>(loader), bytes, attempt.woven()))
            : null;
    return attempt.fits();
  }

  /**
   * What {@link #tryOut} has made of this loader's same bytes, if anything. It gives that only
   * once.
   */
  byte @Nullable [] takeTried(@Nullable ClassLoader loader, byte[] bytes) {
    SoftReference<Trial> kept = tried;
    tried = null;
    Trial trial = kept == null ? null : kept.get();
    return trial != null
            && trial.loader().refersTo(loader)
            && Arrays.equals(trial.original(), bytes)
        ? trial.woven()
        : null;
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
