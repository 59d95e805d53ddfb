package testapp

import com.sun.net.httpserver.{HttpExchange, HttpServer}
import java.io.{IOException, InputStream}
import java.net.{InetSocketAddress, URI}
import java.net.http.{HttpClient, HttpRequest => JdkRequest}
import java.net.http.HttpRequest.{BodyPublisher, BodyPublishers}
import java.net.http.HttpResponse.BodyHandlers
import java.nio.ByteBuffer
import java.time.Duration
import java.util.concurrent.{ConcurrentHashMap, LinkedBlockingQueue, SubmissionPublisher, Future => JdkFuture}
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model.HttpRequest
import play.shaded.ahc.org.asynchttpclient.Dsl
import scala.concurrent.Await
import scala.jdk.CollectionConverters._
import scala.util.Try
import testapp.CallClaims._

/** One end of an HTTP call fails or gives up, and the other acts on that. */
final class FailedHttpScenes(shared: Shared) extends TwoEnds(shared) {
  import shared.{mark, patience, step, take}
  private implicit val actors: ActorSystem = shared.system

  private val server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0)
  private val open = new LinkedBlockingQueue[HttpExchange]
  private val jdk = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()
  private val ws = Dsl.asyncHttpClient()

  /** Sent just before the latest body failed. Play's client tries several times. */
  @volatile private var broken: Note = _

  private def url(path: String) = s"http://127.0.0.1:${server.getAddress.getPort}/$path"
  private def to(path: String) = JdkRequest.newBuilder(URI.create(url(path)))

  /** Each waits for the whole response. */
  private val clients = List[(String, String => Any)](
    "jdk" -> (path => jdk.send(to(path).build(), BodyHandlers.ofString())),
    "jdkAsync" -> (path => jdk.sendAsync(to(path).build(), BodyHandlers.discarding()).join()),
    "jdkLines" -> (path => jdk.send(to(path).build(), BodyHandlers.ofLines()).body.count()),
    "url" -> (path => URI.create(url(path)).toURL.openStream().readAllBytes()),
    "play" -> (path => ws.prepareGet(url(path)).execute().get()),
    "pool" -> { path =>
      val response = Await.result(Http().singleRequest(HttpRequest(uri = url(path))), patience)
      Await.result(response.entity.toStrict(patience), patience)
    })

  def playAll(): Unit = {
    serve()
    for ((name, get) <- clients) {
      shared.play(s"$name-body-fails") {
        val heard = step { require(Try(get("breaks")).isFailure); mark() }
        crosses(broken, heard)
      }
      shared.play(s"$name-tries-again") {
        val asked = markAnd(get(s"flaky/$name"))
        val (first, second) = (atServer.next(), atServer.next())
        crosses(first, second)
        if (name == "url") crosses(asked, second) else byHeaders(asked, second)
      }
    }
    shared.play("jdk-cancels")(cancels(jdk.sendAsync(to("open").build(), BodyHandlers.discarding())))
    shared.play("play-cancels")(cancels(ws.prepareGet(url("open")).execute()))
    shared.play("jdk-times-out")(timesOut(jdk.send(to("open").timeout(Duration.ofMillis(200)).build(), BodyHandlers.ofString())))
    shared.play("play-times-out")(timesOut(ws.prepareGet(url("open")).setRequestTimeout(200).execute().get()))
    shared.play("upload-fails") {
      val body = new SubmissionPublisher[ByteBuffer]
      upload(BodyPublishers.fromPublisher(body))
      while (!body.hasSubscribers) Thread.sleep(1)
      crosses(markAnd(body.closeExceptionally(new IOException)), atServer.next())
    }
    shared.play("stream-read-ahead")(readsAhead { chunks =>
      BodyPublishers.ofInputStream(() => new InputStream {
        def read(): Int = throw new UnsupportedOperationException
        override def read(into: Array[Byte], from: Int, length: Int): Int = chunks.nextOption().fold(-1)(_ => length)
      })
    })
    shared.play("iterator-read-ahead")(readsAhead(chunks => BodyPublishers.ofByteArrays(() => chunks.asJava)))
  }

  private def serve(): Unit = {
    val tried = ConcurrentHashMap.newKeySet[URI]
    server.createContext("/open", open.add(_))
    server.createContext("/breaks", { call =>
      call.sendResponseHeaders(200, 0)
      call.getResponseBody.flush()
      // The client has then mostly taken the headers, whose entrance would otherwise do.
      Thread.sleep(100)
      broken = mark()
      throw new IllegalStateException
    })
    server.createContext("/flaky", { call =>
      atServer.add()
      if (tried.add(call.getRequestURI)) throw new IllegalStateException
      call.sendResponseHeaders(200, -1)
    })
    server.createContext("/upload", { call =>
      atServer.add()
      Try(call.getRequestBody.readAllBytes())
      atServer.add()
      call.sendResponseHeaders(200, -1)
    })
    server.start()
  }

  private def cancels(send: => JdkFuture[_]): Unit = {
    val response = step(send)
    val call = take(open)
    step(call.sendResponseHeaders(200, 0))
    val cancelled = markAnd(response.cancel(true))
    crosses(cancelled, step {
      Try(while (true) { call.getResponseBody.write(0); call.getResponseBody.flush(); Thread.sleep(1) })
      mark()
    })
  }

  /** A caller's own time-out is nobody's response. */
  private def timesOut(get: => Any): Unit = {
    shared.withNoPast { new Thread(() => { Try(get); atClient.add() }).start(); this }
    Thread.sleep(20)
    step(Try(clients.head._2("breaks")))
    apart(broken, atClient.next())
  }

  private def upload(body: BodyPublisher): Unit = {
    step(jdk.sendAsync(to("upload").POST(body).build(), BodyHandlers.discarding()))
    atServer.next()
  }

  /** A filter does its work when it is asked whether there is more. */
  private def readsAhead(body: Iterator[Array[Byte]] => BodyPublisher): Unit = for (late <- 2 to 6) {
    upload(body(Iterator.range(1, 8).filter { at => if (at == late) atClient.add(); true }.map(_ => new Array[Byte](1))))
    crosses(atClient.next(), atServer.next())
  }
}
