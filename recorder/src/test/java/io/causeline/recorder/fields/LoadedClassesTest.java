package io.causeline.recorder.fields;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadedClassesTest {
  private record Plug() {}

  @Test
  void aClassThatIsLoadedLateIsFoundOnceWithFewLooks() {
    List<Class<?>> loaded = new ArrayList<>();
    List<String> found = new ArrayList<>();
    int[] looks = {0};
    var classes =
        new LoadedClasses(
            () -> {
              looks[0]++;
              return loaded.toArray(Class<?>[]::new);
            },
            found::add);
    classes.seek(List.of("Plug", "other.Plug", "Pulg"));

    for (int second = 0; second < 600; second++) {
      if (second == 300) {
        loaded.add(Plug.class);
      }
      classes.tick();
    }

    assertThat(found).containsExactly("Plug");
    assertThat(looks[0]).isLessThan(20);
  }
}
