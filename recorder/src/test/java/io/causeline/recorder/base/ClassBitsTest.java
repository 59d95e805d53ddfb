package io.causeline.recorder.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClassBitsTest {
  @Test
  void eachClassKeepsItsNumberThoughThereAreMoreThanPlaces() {
    List<Class<?>> asked = new ArrayList<>();
    ClassBits bits =
        new ClassBits(
            64,
            type -> {
              asked.add(type);
              return -type.getName().length();
            });
    List<Object> arrays =
        IntStream.range(1, 200)
            .mapToObj(depth -> Array.newInstance(int.class, new int[depth]))
            .toList();
    for (int round = 0; round < 3; round++) {
      for (Object array : arrays) {
        assertThat(bits.of(array)).isEqualTo(-array.getClass().getName().length());
      }
    }
    assertThat(asked).hasSameSizeAs(arrays);
  }

  @Test
  void anApplicationsClassStaysLoadedUntilAnotherIsDeployed() {
    int[] answer = {1};
    ClassBits bits = new ClassBits(64, type -> answer[0]);
    WeakReference<Class<?>> type = lookUpInOwnLoader(bits);
    assertThat(bits.of("text")).isEqualTo(1);
    System.gc();
    assertThat(type.refersTo(null)).isFalse();

    LastingClasses.deploy(new ClassLoader() {});
    answer[0] = 2;
    System.gc();
    assertThat(type.refersTo(null)).isTrue();
    assertThat(bits.of("text")).isEqualTo(2);
  }

  private static WeakReference<Class<?>> lookUpInOwnLoader(ClassBits bits) {
    ClassLoader loader = new ClassLoader() {};
    LastingClasses.deploy(loader);
    Object proxy =
        Proxy.newProxyInstance(
            loader, new Class<?>[] {Runnable.class}, (self, method, arguments) -> null);
    assertThat(bits.of(proxy)).isEqualTo(1);
    return new WeakReference<>(proxy.getClass());
  }
}
