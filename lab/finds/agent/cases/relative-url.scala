import java.net.{URL, URLClassLoader}

/** The application has a loader for a folder of plug-ins. Its address is relative, except in the control. */
object Main extends Case {
  def play(): Unit = {
    val folder = new URL(if (control) "file:/plugins/" else "file:plugins/")
    Thread.currentThread().setContextClassLoader(new URLClassLoader(Array(folder), getClass.getClassLoader))
    flow("unpaid", violated = "paid paid-cause")((k, _) => release(k))
  }
}
