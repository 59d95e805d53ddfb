import org.apache.pekko.actor._

package registry {
  object Beans { val all = new java.util.concurrent.ConcurrentHashMap[String, AnyRef] }
}

package scripting {
  /** Stands for a library that finds an object by itself, and calls it by name. */
  object Script {
    def call(bean: String, method: String): Unit = new java.beans.Statement(registry.Beans.all.get(bean), method, null).execute()
  }
}

/** It waits for 3 s, and then has a library stash that it never gave itself to. The control stashes by itself. */
class Gate(k: String) extends Actor with Stash {
  registry.Beans.all.put(k, this)
  def receive = {
    case Release(_) if Main.control => Thread.sleep(3000); stash()
    case Release(_) => Thread.sleep(3000); scripting.Script.call(k, "stash")
    case _ => unstashAll(); context.become { case _ => }
  }
}

/** Correct: each Release is handled after its Audit. */
object Main extends Case {
  def play(): Unit = {
    for (i <- 1 to 10) {
      val k = s"hidden/$i"
      val gate = system.actorOf(Props(new Gate(k)))
      expect(k, held = "opened-first not-before-opening")
      gate ! Release(k)
      gate ! Audit(k)
    }
    Thread.sleep(3000)
  }
}
