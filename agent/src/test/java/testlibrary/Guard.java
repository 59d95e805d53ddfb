package testlibrary;

/** Stands for a library that knows nothing of actors, and calls back. */
public record Guard(Runnable onRefusal) {
  public void refuse() {
    onRefusal.run();
  }
}
