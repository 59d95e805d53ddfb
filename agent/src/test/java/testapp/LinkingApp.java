package testapp;

import java.io.ObjectStreamClass;

/** Links each class that its arguments name, and prints what a program can find out about it. */
public final class LinkingApp {
  private LinkingApp() {}

  public static void main(String[] names) {
    for (String name : names) {
      try {
        ObjectStreamClass serial = ObjectStreamClass.lookup(Class.forName(name));
        System.out.println(name + (serial == null ? "" : " " + serial.getSerialVersionUID()));
      } catch (ClassNotFoundException absent) {
        // The release has no such class.
      } catch (LinkageError broken) {
        System.out.println(name + " " + broken.getClass().getName());
      }
    }
    System.exit(0);
  }
}
