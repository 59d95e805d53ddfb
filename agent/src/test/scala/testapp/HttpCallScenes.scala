package testapp

import com.sun.net.httpserver.HttpServer
import java.io.{BufferedReader, InputStream, InputStreamReader}
import java.net.{HttpURLConnection, InetSocketAddress, URI}
import java.net.http.{HttpClient, HttpRequest => JdkRequest}
import java.net.http.HttpRequest.BodyPublishers
import java.net.http.HttpResponse.BodyHandlers
import java.nio.ByteBuffer
import java.util.concurrent.{LinkedBlockingQueue, SubmissionPublisher, Flow => JdkFlow}
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.http.scaladsl.Http
import org.apache.pekko.http.scaladsl.model._
import org.apache.pekko.http.scaladsl.server.{Directives, Route}
import org.apache.pekko.http.scaladsl.settings.ServerSettings
import org.apache.pekko.stream.scaladsl.{Flow, Sink, Source}
import org.apache.pekko.util.ByteString
import scala.concurrent.{Await, Future, Promise}
import scala.concurrent.duration._
import testapp.CallClaims._

/** Every HTTP client calls every server: plainly, and with a part of either body that comes late. */
final class HttpCallScenes(shared: Shared) extends TwoEnds(shared) {
  import shared._
  import system.dispatcher
  private implicit val actors: ActorSystem = system

  /** What sends the rest of a response. A scenario runs it in a step that has no other past. */
  private val rest = new LinkedBlockingQueue[() => Unit]

  /** Each method sends a note when the response's headers have come, and `download` for its line too. */
  private trait Client {
    def get(url: String): Unit
    def download(url: String): Unit

    /** Returns what sends the body. */
    def upload(url: String): () => Unit
  }

  def playAll(): Unit = {
    val builder = Http().newServerAt("127.0.0.1", 0)
    val http2 = ServerSettings(Scene.config("pekko.http.server.preview.enable-http2 = on"))
    val servers = Map(
      "function" -> portOf(builder.bind(handle)),
      "flow" -> portOf(builder.bindFlow(Flow[HttpRequest].mapAsync(1)(handle))),
      "route" -> portOf(builder.bindFlow(Route.toFlow(Directives.handle(handle _)))),
      "http2" -> portOf(builder.withSettings(http2).bind(handle)),
      "jdk" -> serveWithJdk())
    val pool = new PekkoClient(Http().singleRequest(_))
    val jdk = new JdkClient(HttpClient.Version.HTTP_1_1)
    for ((server, port) <- servers) {
      val connection = Http().connectionTo("127.0.0.1").toPort(port)
      val clients = Map(
        "pool" -> pool,
        "poolFlow" -> through(Flow[HttpRequest].map(_ -> 0).via(Http().superPool[Int]()).map(_._1.get)),
        "connection" -> through(connection.http()),
        "jdk" -> jdk,
        "jdkBlocking" -> new BlockingJdkClient,
        "url" -> new UrlClient(readALine),
        "urlByBytes" -> new UrlClient(readAByte))
      val ofHttp2 = Map("http2" -> through(connection.http2WithPriorKnowledge()), "jdk2" -> new JdkClient(HttpClient.Version.HTTP_2))
      for ((name, client) <- if (server == "http2") clients ++ ofHttp2 else clients)
        if (!linked || (server != "flow" && (name == "pool" || name.startsWith("jdk"))))
          play(s"$name-calls-$server")(calls(client, s"http://127.0.0.1:$port", stampsResponse = server != "route", knowsAddress = server != "http2"))
    }
    for (server <- List("function", "jdk"); (name, client) <- List("pool" -> pool, "jdk" -> jdk))
      play(s"$name-shares-$server")(sharesAConnection(client, s"http://127.0.0.1:${servers(server)}"))
    play("timed-out") {
      jdk.get(s"http://127.0.0.1:${servers("function")}/never")
      crosses(atServer.next(), atClient.next())
    }
  }

  private def calls(client: Client, url: String, stampsResponse: Boolean, knowsAddress: Boolean): Unit = {
    val asked = markAnd(client.get(s"$url/late"))
    val respondsTo: (Note, Note) => Unit = if (stampsResponse) byHeaders(_, _, knowsAddress) else crosses
    byHeaders(asked, atServer.next(), knowsAddress)
    val answered = sendRest()
    val heard = atClient.next()
    respondsTo(answered, heard)
    Claims.before(asked, heard)

    client.get(s"$url/prompt")
    respondsTo(atServer.next(), atClient.next())

    client.download(s"$url/download")
    atClient.next()
    crosses(sendRest(), atClient.next())

    val sendBody = client.upload(s"$url/upload")
    atServer.next()
    crosses(markAnd(sendBody()), atServer.next())
    atClient.next()
  }

  private def sharesAConnection(client: Client, url: String): Unit = {
    val first = markAnd(client.get(s"$url/late"))
    atServer.next()
    val answered = sendRest()
    atClient.next()
    markAnd(client.get(s"$url/prompt"))
    val (served, heard) = (atServer.next(), atClient.next())
    apart(answered, served)
    apart(answered, heard)
    apart(first, served)
    apart(first, heard)
  }

  private def sendRest(): Note = { val send = take(rest); markAnd(send()) }

  private def portOf(binding: Future[Http.ServerBinding]): Int = Await.result(binding, patience).localAddress.getPort

  private def lateBody(line: Promise[ByteString]) = HttpEntity(ContentTypes.`text/plain(UTF-8)`, Source.future(line.future))

  private def handle(request: HttpRequest): Future[HttpResponse] = request.uri.path.toString match {
    case "/download" =>
      val line = Promise[ByteString]()
      rest.add(() => line.success(ByteString("line\n")))
      Future.successful(HttpResponse(entity = lateBody(line)))
    case "/upload" =>
      atServer.add()
      request.entity.dataBytes.runWith(Sink.ignore).map { _ => atServer.add(); HttpResponse() }
    case "/never" =>
      val timeout = request.header[headers.`Timeout-Access`].get.timeoutAccess
      timeout.update(20.millis, (_: HttpRequest) => { atServer.add(); HttpResponse(503).addHeader(headers.Connection("close")) })
      Future.never
    case "/late" =>
      atServer.add()
      val response = Promise[HttpResponse]()
      rest.add(() => response.success(HttpResponse()))
      response.future
    case _ =>
      atServer.add()
      Future.successful(HttpResponse())
  }

  private def serveWithJdk(): Int = {
    val server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0)
    server.createContext("/prompt", call => { atServer.add(); call.sendResponseHeaders(200, -1) })
    server.createContext("/late", call => { atServer.add(); rest.add(() => call.sendResponseHeaders(200, -1)) })
    server.createContext("/download", { call =>
      call.sendResponseHeaders(200, 0)
      call.getResponseBody.flush()
      rest.add { () => call.getResponseBody.write("line\n".getBytes); call.close() }
    })
    server.createContext("/upload", { call =>
      atServer.add()
      call.getRequestBody.readAllBytes()
      atServer.add()
      call.sendResponseHeaders(200, -1)
    })
    server.start()
    server.getAddress.getPort
  }

  private def through(flow: Flow[HttpRequest, HttpResponse, Any]): Client = new PekkoClient({ request =>
    val response = Promise[HttpResponse]()
    Source.single(request).concat(Source.maybe).via(flow).runForeach(response.success)
    response.future
  })

  private final class PekkoClient(send: HttpRequest => Future[HttpResponse]) extends Client {
    def get(url: String): Unit = send(HttpRequest(uri = url)).foreach(_ => atClient.add())

    def download(url: String): Unit = send(HttpRequest(uri = url)).foreach { response =>
      atClient.add()
      response.entity.dataBytes.filter(_.nonEmpty).runForeach(_ => atClient.add())
    }

    def upload(url: String): () => Unit = {
      val line = Promise[ByteString]()
      send(HttpRequest(HttpMethods.POST, url, entity = lateBody(line))).foreach(_ => atClient.add())
      () => line.success(ByteString("line\n"))
    }
  }

  private class JdkClient(version: HttpClient.Version) extends Client {
    protected val client: HttpClient = HttpClient.newBuilder().version(version).build()
    protected def to(url: String): JdkRequest.Builder = JdkRequest.newBuilder(URI.create(url))

    def get(url: String): Unit = client.sendAsync(to(url).build(), BodyHandlers.ofString()).thenRun(() => atClient.add())

    def download(url: String): Unit = {
      val lines = new JdkFlow.Subscriber[String] {
        def onSubscribe(subscription: JdkFlow.Subscription): Unit = { atClient.add(); subscription.request(9) }
        def onNext(line: String): Unit = atClient.add()
        def onError(failure: Throwable): Unit = failure.printStackTrace()
        def onComplete(): Unit = ()
      }
      client.sendAsync(to(url).build(), BodyHandlers.fromLineSubscriber(lines))
    }

    def upload(url: String): () => Unit = {
      val body = new SubmissionPublisher[ByteBuffer]
      val request = to(url).POST(BodyPublishers.fromPublisher(body)).build()
      client.sendAsync(request, BodyHandlers.discarding()).thenRun(() => atClient.add())
      while (!body.hasSubscribers) Thread.sleep(1)
      () => { body.submit(ByteBuffer.wrap("line\n".getBytes)); body.close() }
    }
  }

  private def inAThread(work: => Unit): Unit = new Thread(() => work).start()

  private def readAByte(body: InputStream): Unit = {
    atClient.add()
    body.read()
    atClient.add()
    body.close()
  }

  private def readALine(body: InputStream): Unit = {
    atClient.add()
    new BufferedReader(new InputStreamReader(body)).readLine()
    atClient.add()
    body.close()
  }

  private final class BlockingJdkClient extends JdkClient(HttpClient.Version.HTTP_1_1) {
    override def get(url: String): Unit = inAThread { client.send(to(url).build(), BodyHandlers.ofString()); atClient.add() }
    override def download(url: String): Unit = inAThread(readALine(client.send(to(url).build(), BodyHandlers.ofInputStream()).body))
  }

  private final class UrlClient(read: InputStream => Unit) extends Client {
    private def open(url: String) = URI.create(url).toURL.openConnection().asInstanceOf[HttpURLConnection]

    def get(url: String): Unit = inAThread { open(url).getResponseCode; atClient.add() }
    def download(url: String): Unit = inAThread(read(open(url).getInputStream))

    def upload(url: String): () => Unit = {
      val connection = open(url)
      connection.setDoOutput(true)
      connection.setChunkedStreamingMode(0)
      val body = connection.getOutputStream
      () => { body.write("line\n".getBytes); body.close(); connection.getResponseCode; atClient.add() }
    }
  }
}
