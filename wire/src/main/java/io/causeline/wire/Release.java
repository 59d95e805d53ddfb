package io.causeline.wire;

/** The release that this code belongs to. Hellos, stored data and {@code status} all name it. */
public final class Release {
  public static final String NAME = "0.8.0";

  private Release() {}
}
