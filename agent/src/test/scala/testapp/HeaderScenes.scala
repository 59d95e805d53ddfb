package testapp

import java.io.{BufferedReader, InputStreamReader}
import java.net.{InetAddress, ServerSocket, Socket, URI}
import java.net.http.{HttpClient, HttpRequest => JdkRequest}
import java.net.http.HttpResponse.BodyHandlers
import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.stream.scaladsl.Flow
import scala.concurrent.Await
import scala.util.Using
import testapp.CallClaims._

/** Who gets to see the stamp's header, and whose counts. Plain sockets play the other programs. */
final class HeaderScenes(shared: Shared) extends TwoEnds(shared) {
  import shared._
  import system.dispatcher
  private implicit val actors: ActorSystem = system

  private val Header = "causeline-stamp"
  private val mock = new ServerSocket(0, 9, InetAddress.getByName("127.0.0.1"))
  private val jdk = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.ALWAYS).build()
  private val shownToApplication = new LinkedBlockingQueue[String]

  private def handle(request: HttpRequest): HttpResponse = {
    shownToApplication.add(request.headers.map(_.lowercaseName).toString)
    atServer.add()
    HttpResponse()
  }

  private val clients = List[(String, String => Unit)](
    "pool" -> (url => Http().singleRequest(HttpRequest(uri = url)).foreach(it => hear(it.headers.map(_.lowercaseName)))),
    "jdk" -> (url => jdk.sendAsync(JdkRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString()).thenAccept(it => hear(it.headers.map))))

  private def hear(headers: Any): Unit = { shownToApplication.add(headers.toString); atClient.add() }

  def playAll(): Unit = {
    mock.setSoTimeout(patience.toMillis.toInt)
    val builder = Http().newServerAt("127.0.0.1", 0)
    val function = Await.result(builder.bindSync(handle), patience).localAddress.getPort
    val flow = Await.result(builder.bindFlow(Flow[HttpRequest].map(handle)), patience).localAddress.getPort
    val (listed, unlisted) = (s"http://127.0.0.1:${mock.getLocalPort}/", s"http://localhost:${mock.getLocalPort}/")

    for ((name, get) <- clients) {
      play(s"$name-unlisted") {
        markAnd(get(unlisted))
        answer { stamps => assert(stamps.isEmpty); ok(Nil) }
        atClient.next()
      }
      play(s"$name-retried-through-a-proxy") {
        val asked = markAnd(get(listed))
        answer { stamps => assert(stamps.size == (if (linked) 1 else 0)); "" }
        answer(stamps => ok(request(function, stamps)))
        val served = atServer.next()
        byHeaders(asked, served)
        byHeaders(served, atClient.next())
      }
      for ((how, spoil) <- List[(String, String => String)]("forged" -> forge, "cut" -> (_.dropRight(1)), "garbled" -> (_.dropRight(2) + "%%")))
        play(s"$name-$how") {
          val asked = markAnd(get(listed))
          // The request's own stamp comes back, as from a server that echoes headers.
          answer { stamps => assert(request(function, stamps.map(spoil)).isEmpty); ok(stamps) }
          val served = atServer.next()
          crosses(asked, served)
          crosses(served, atClient.next())
        }
      play(s"$name-to-a-flow") {
        markAnd(get(listed))
        answer(stamps => ok(request(flow, stamps)))
        crosses(atServer.next(), atClient.next())
      }
    }
    play("redirected") {
      markAnd(clients.toMap.apply("jdk")(listed))
      answer(_ => head("HTTP/1.1 302 Found", List(s"Location: $unlisted")))
      answer { stamps => assert(stamps.isEmpty); ok(Nil) }
      atClient.next()
    }
    assert(request(function, Nil).isEmpty)
    assert(!shownToApplication.toString.contains(Header), shownToApplication)
  }

  /** Names the next record. */
  private def forge(stamp: String): String = {
    val bytes = java.util.Base64.getUrlDecoder.decode(stamp.split(": ")(1))
    bytes(7) = (bytes(7) + 1).toByte
    s"$Header: ${java.util.Base64.getUrlEncoder.encodeToString(bytes)}"
  }

  private def head(first: String, headers: List[String]) =
    (first :: "Connection: close" :: "Content-Length: 0" :: headers).mkString("", "\r\n", "\r\n\r\n")

  private def ok(stamps: List[String]) = head("HTTP/1.1 200 OK", stamps)

  private def answer(response: List[String] => String): Unit =
    Using.resource(mock.accept())(socket => socket.getOutputStream.write(response(stampsFrom(socket)).getBytes))

  private def request(port: Int, stamps: List[String]): List[String] = Using.resource(new Socket("127.0.0.1", port)) { socket =>
    socket.getOutputStream.write(head("GET / HTTP/1.1", "Host: rewritten" :: stamps).getBytes)
    stampsFrom(socket)
  }

  private def stampsFrom(socket: Socket): List[String] = {
    val lines = new BufferedReader(new InputStreamReader(socket.getInputStream))
    Iterator.continually(lines.readLine()).takeWhile(_.nonEmpty).filter(_.toLowerCase.startsWith(Header)).toList
  }
}
