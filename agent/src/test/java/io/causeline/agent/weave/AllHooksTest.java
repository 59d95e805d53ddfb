package io.causeline.agent.weave;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.hooks.AllHooks;
import io.causeline.agent.trace.Framework;
import java.lang.reflect.Method;
import java.net.URL;
import java.util.Set;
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
        .containsExactlyInAnyOrder("ListPartition", "ServeOnNetty");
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
