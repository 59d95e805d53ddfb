package io.causeline.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TypeNamesTest {
  @Test
  void whatScala3DefinesAtTheTopOfAFileIsNamedAfterTheFile() {
    assertThat(TypeNames.simpleName("shop.Dock$package$")).isEqualTo("Dock");
    assertThat(TypeNames.matches("shop.Dock", "shop.Dock$package")).isTrue();
    assertThat(TypeNames.simpleName("shop.package$")).isEqualTo("package");
  }
}
