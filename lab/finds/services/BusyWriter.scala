import org.apache.pekko.actor.Props
import org.apache.pekko.persistence.AbstractPersistentActor
import org.apache.pekko.persistence.jdbc.query.scaladsl.JdbcReadJournal
import org.apache.pekko.persistence.query.PersistenceQuery

case class Captured(k: String)
case class Work(millis: Long)

/** Hears of its write only once it has done the work that came next. */
class Account extends AbstractPersistentActor {
  def persistenceId = "account"
  def createReceiveRecover() = receiveBuilder().matchAny(_ => ()).build()
  def createReceive() = receiveBuilder().matchAny {
    case Capture(k) => persistAsync(Captured(k), (_: Captured) => ())
    case Work(millis) => Thread.sleep(millis)
    case _ =>
  }.build()
}

object Main extends Service {
  override def settings = s"""
    pekko.actor { allow-java-serialization = on, warn-about-java-serializer-usage = off }
    pekko.persistence.journal.plugin = jdbc-journal
    slick {
      profile = "slick.jdbc.PostgresProfile$$"
      db { url = "jdbc:postgresql://127.0.0.1:${port + 32}/postgres", user = postgres, driver = org.postgresql.Driver }
    }
    jdbc-journal.slick = $${slick}
    jdbc-read-journal { slick = $${slick}, refresh-interval = 100ms }"""

  def play(role: List[String]): Unit = {
    val account = system.actorOf(Props(new Account))
    val journal = PersistenceQuery(system).readJournalFor[JdbcReadJournal](JdbcReadJournal.Identifier)
    val released = new java.util.concurrent.Semaphore(0)
    journal.eventsByPersistenceId("account", 0, Long.MaxValue).map(_.event).runForeach { case Captured(k) =>
      if (k != "warm-up") {
        release(k)
        expect(k, held = "paid", violated = "not-after")
      }
      released.release()
    }
    account ! Capture("warm-up")
    released.acquire()
    for (i <- 1 to 5) {
      account ! Capture(s"busy/$i")
      account ! Work(if (control) 0 else 4000)
      released.acquire()
      Thread.sleep(4500)
    }
  }
}
