package io.causeline.dispatch;

/** Prints, every ten seconds, the load that this JVM really carries and the races that it saw. */
final class Progress {
  private static final int EVERY_SECONDS = 10;

  private final String name;
  private final Site site;
  private double since;
  private long stepsBefore;

  Progress(String name, Site site, double firstSecond) {
    this.name = name;
    this.site = site;
    since = firstSecond;
    stepsBefore = site.steps().sum();
  }

  void printIfDue(double second) {
    if (second >= since + EVERY_SECONDS) {
      long steps = site.steps().sum();
      System.out.print(
          String.format(
              "%s at %d s: %d messages a second, %d live actors, %s%n",
              name,
              Math.round(second),
              Math.round((steps - stepsBefore) / (double) EVERY_SECONDS),
              site.liveActors().sum(),
              site.races().takeCounts()));
      since += EVERY_SECONDS;
      stepsBefore = steps;
    }
  }
}
