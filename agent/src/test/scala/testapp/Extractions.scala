package testapp

import io.causeline.agent.trace.sharding.Extractors
import scala.jdk.CollectionConverters._

/** What the agent foresees of extractors, as the compiler has written them. */
object Extractions {
  trait Command { def id: String }
  case class Load(id: String) extends Command
  case class Wrapped(id: Long, payload: Any)
  case class Outer(inner: Wrapped)
  case class Coded(id: String, bytes: Array[Byte])
  case class Supplied(content: java.util.Optional[Any])
  case object Tick

  private var runs = 0
  private val decode: Array[Byte] => Any = _ => Load("decoded")
  private def rebuilt(id: String): Command = { runs += 1; Load(id) }

  private val usual: PartialFunction[Any, (String, Any)] = {
    case Tick                                => ("clock", Tick)
    case "stop"                              => ("clock", Tick)
    case it: Command if it.id.length < 9     => it.id.reverse -> it
    case Wrapped(id, payload)                => ((id % 10).toString, payload)
    case it @ Outer(Wrapped(_, _: Command))  => ("whole", it)
    case Outer(inner)                        => s"${inner.id}" -> inner.payload
  }

  private val rare: PartialFunction[Any, (String, Any)] = {
    case id: String       => (id, try rebuilt(id) catch { case _: Exception => Tick })
    case Coded(id, bytes) => (id, decode(bytes))
    case Supplied(inside) => ("id", inside.get)
  }

  def checkAll(): Unit = {
    val extractor = usual.orElse(rare)
    def check(message: Any, expected: String*): Unit = {
      val found = Extractors.contents(extractor, message).asScala.map(it => (if (it.isExact) "" else "any ") + it.`type`.getSimpleName)
      require(found == expected.toSet, s"$message gave $found")
    }
    check(Load("a"))
    check(1.5)
    check(Wrapped(1, Load("a")), "Load")
    check(Wrapped(1, "text"), "String")
    check(Outer(Wrapped(1, Load("a"))))
    check(Outer(Wrapped(1, Tick)), "Tick$")
    check("a", "Load", "Tick$")
    check(Coded("a", Array()), "Load")
    check(Supplied(java.util.Optional.of(Load("a"))), "any Object")
    require(runs == 0)
  }
}
