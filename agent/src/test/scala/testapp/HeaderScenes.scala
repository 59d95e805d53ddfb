package testapp

import java.io.{BufferedReader, InputStreamReader}
import java.net.{InetAddress, ServerSocket, Socket, URI}
import java.net.http.{HttpClient, HttpRequest => JdkRequest}
import java.net.http.HttpResponse.BodyHandlers
import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.stream.scaladsl.{Flow, Source}
import org.apache.pekko.util.ByteString
import scala.concurrent.{Await, Promise}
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
        byHeaders(asked, served, isDirect = false)
        byHeaders(served, atClient.next(), isDirect = false)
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
    play("redirected-by-a-monitored-server") {
      val body = BodyHandlers.ofByteArrayConsumer(_ => atClient.add())
      markAnd(jdk.sendAsync(JdkRequest.newBuilder(URI.create(listed)).build(), body))
      answer(stamps => head("HTTP/1.1 302 Found", s"Location: $unlisted" :: request(function, stamps)))
      answer(_ => ok(Nil))
      byHeaders(atServer.next(), atClient.next(), isDirect = false)
    }
    playBuffered(listed, function)
    assert(request(function, Nil).isEmpty)
    assert(!shownToApplication.toString.contains(Header), shownToApplication)
  }

  /** A proxy waits for the end of a streamed body, and passes it on with the headers and their stamp. */
  private def playBuffered(listed: String, function: Int): Unit = {
    def endingWith(end: Promise[ByteString]) = HttpEntity(ContentTypes.`application/octet-stream`, Source.future(end.future))

    /** Returns the stamps of the headers, and the note after which the body has ended. */
    def buffer(socket: Socket, end: Promise[ByteString]): (List[String], Note) = {
      val lines = linesOf(socket)
      val stamps = stampsIn(lines)
      val ended = markAnd(end.success(ByteString("late")))
      assert(lines.contains("0"), "the last chunk")
      (stamps, ended)
    }

    play("buffered-request") {
      val end = Promise[ByteString]()
      markAnd(Http().singleRequest(HttpRequest(HttpMethods.POST, listed, entity = endingWith(end))))
      Using.resource(mock.accept()) { client =>
        val (stamps, ended) = buffer(client, end)
        client.getOutputStream.write(ok(request(function, stamps)).getBytes)
        crosses(ended, atServer.next())
      }
    }
    play("buffered-response") {
      val end = Promise[ByteString]()
      val streaming = Http().newServerAt("127.0.0.1", 0).bindSync(_ => HttpResponse(entity = endingWith(end)))
      val port = Await.result(streaming, patience).localAddress.getPort
      markAnd(clients.toMap.apply("pool")(listed))
      Using.resources(mock.accept(), new Socket("127.0.0.1", port)) { (client, server) =>
        get(server, stampsFrom(client))
        val (stamps, ended) = buffer(server, end)
        client.getOutputStream.write(ok(stamps).getBytes)
        crosses(ended, atClient.next())
      }
    }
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
    get(socket, stamps)
    stampsFrom(socket)
  }

  private def get(socket: Socket, stamps: List[String]): Unit =
    socket.getOutputStream.write(head("GET / HTTP/1.1", "Host: rewritten" :: stamps).getBytes)

  private def stampsFrom(socket: Socket): List[String] = stampsIn(linesOf(socket))

  private def stampsIn(lines: Iterator[String]): List[String] =
    Iterator.continually(lines.next()).takeWhile(_.nonEmpty).filter(_.toLowerCase.startsWith(Header)).toList

  private def linesOf(socket: Socket): Iterator[String] = {
    val reader = new BufferedReader(new InputStreamReader(socket.getInputStream))
    Iterator.continually(reader.readLine()).takeWhile(_ != null)
  }
}
