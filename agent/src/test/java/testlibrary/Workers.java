package testlibrary;

/** A library that the agent does not know, and that starts threads of its own. */
public final class Workers {
  private Workers() {}

  public static void start(Runnable work) {
    new Thread(work).start();
  }
}
