package io.causeline.agent.weave;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.start.AllHooks;
import io.causeline.agent.trace.Framework;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What must hold of the list of hooks as a whole. */
class AllHooksTest {
  /** Their private code, which a stand-in never leaves, is tested on each supported release. */
  private static final Set<Artifact> MAY_GET_STAND_INS =
      Set.of(Artifact.JDK, Artifact.FRAMEWORK, Artifact.FRAMEWORK_HTTP);

  @Test
  void noHookReplacesAnObjectInAnyOtherLibrary() {
    assertThat(AllHooks.list())
        .filteredOn(AllHooksTest::replaces)
        .filteredOn(
            site ->
                !Stream.of(site.hook().in())
                    .map(Artifact::of)
                    .allMatch(MAY_GET_STAND_INS::contains))
        .map(Site::name)
        // The first hands its list to the JDK's view. The second waits on the response's future.
        // The next three give an equal effect of the library's own class.
        // The others wrap a task for a pool that only runs it.
        .containsExactlyInAnyOrder(
            "ListPartition",
            "ServeOnNetty",
            "CancelEnded",
            "JoinCancelled",
            "InterruptScoped",
            "GiveToComputePool",
            "GiveToTimer",
            "GiveToScheduler");
  }

  /** The application's own executor can open what a dispatcher gives it. */
  @Test
  void norInADispatcher() {
    assertThat(AllHooks.list())
        .filteredOn(AllHooksTest::replaces)
        .flatMap(site -> List.of(site.hook().in()))
        .noneMatch(type -> type.matches("dispatch\\..*(Dispatcher|Invocation)"));
  }

  /** Otherwise a class would count as gone wherever only its jar is missing. */
  @Test
  void theSignsOfEachClassHoldOnlyWhereItsJarIs() {
    for (String full : new Weaver(AllHooks.list()).hookedClassNames()) {
      String name = Artifact.asHooksName(full);
      String root = full.substring(0, full.length() - name.length());
      String jar = jarOf(full);
      if (jar != null
          && Artifact.of(full) != Artifact.JDK
          && Signs.isNeeded(name, sign -> jarOf(root, sign) != null)) {
        assertThat(Signs.classesOf(name))
            .as("the signs of " + name)
            .anyMatch(sign -> jar.equals(jarOf(root, sign)));
      }
    }
  }

  /**
   * Any other that is gone makes its release a gap. These must be missed when a library is raised.
   */
  @Test
  void theHooksThatOnlySomeReleasesNeedFitTheBuildsAsListed() throws IOException {
    Set<String> idle = new TreeSet<>();
    for (Site site : AllHooks.list()) {
      if (!site.hook().neededWith().isEmpty()) {
        List<Boolean> woven = new ArrayList<>();
        for (String type : site.hook().in()) {
          for (String name : Framework.qualify(type)) {
            try (InputStream file =
                ClassLoader.getSystemResourceAsStream(name.replace('.', '/') + ".class")) {
              if (file != null && Artifact.of(name) != Artifact.JDK) {
                ClassWeaver weaver = new ClassWeaver(file.readAllBytes(), List.of(), List.of(site));
                var unused = weaver.weave();
                woven.add(!Objects.requireNonNull(weaver.hooked.get(site)).isEmpty());
              }
            }
          }
        }
        if (!woven.isEmpty() && !woven.contains(true)) {
          idle.add(site.name());
        }
      }
    }
    assertThat(idle)
        .as("the hooks for older releases, for Pekko 2 or for Scala 3")
        .containsExactly(
            "DrainOfScala3",
            "EndAfterBatches",
            "FetchBefore35",
            "FetchIn35",
            "JoinBatch",
            "LeaveBatch",
            "LeaveSubstreamOfScala3",
            "ListSupervisedOfScala3",
            "ParseRecordBefore35",
            "TakeFromList");
  }

  private static boolean replaces(Site site) {
    Method enter = site.enter();
    Method exit = site.exit();
    return (enter != null
            && enter.getAnnotation(Advice.OnMethodEnter.class).replacesArgument() >= 0)
        || (exit != null && exit.getAnnotation(Advice.OnMethodExit.class).replacesResult());
  }

  private static @Nullable String jarOf(String root, String sign) {
    return jarOf(Framework.isOutside(sign) ? sign : root + sign);
  }

  private static @Nullable String jarOf(String className) {
    URL file = ClassLoader.getSystemResource(className.replace('.', '/') + ".class");
    return file == null ? null : file.toString().replaceFirst("!.*", "");
  }
}
