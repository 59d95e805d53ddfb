package testapp

import _root_.play.shaded.ahc.io.netty.handler.codec.http.HttpHeaders
import _root_.play.shaded.ahc.org.asynchttpclient.{Dsl, HttpResponseBodyPart, HttpResponseStatus}
import _root_.play.shaded.ahc.org.asynchttpclient.AsyncHandler.State
import _root_.play.shaded.ahc.org.asynchttpclient.handler.StreamedAsyncHandler
import com.sun.net.httpserver.{HttpExchange, HttpServer}
import java.net.InetSocketAddress
import java.util.concurrent.LinkedBlockingQueue
import org.reactivestreams.{Publisher, Subscriber, Subscription}
import testapp.CallClaims._

/** The copy of AsyncHttpClient that Play's WS client uses: a redirect, a retry and a streamed response. */
final class PlayClientScenes(shared: Shared) extends TwoEnds(shared) {
  private val requests = new LinkedBlockingQueue[HttpExchange]

  def playAll(): Unit = {
    val server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0)
    server.createContext("/", call => { atServer.add(); requests.add(call) })
    server.start()
    val client = Dsl.asyncHttpClient(Dsl.config().setFollowRedirect(true))
    def get = client.prepareGet(s"http://127.0.0.1:${server.getAddress.getPort}/")

    def sentAgainAfter(answer: HttpExchange => Unit): Unit = {
      val asked = markAnd(get.execute().toCompletableFuture.thenRun(() => atClient.add()))
      atServer.next()
      shared.step(answer(shared.take(requests)))
      byHeaders(asked, atServer.next())
      byHeaders(markAnd(shared.take(requests).sendResponseHeaders(200, -1)), atClient.next())
    }

    shared.play("play-redirected")(sentAgainAfter { call =>
      call.getResponseHeaders.add("Location", "/new")
      call.sendResponseHeaders(307, -1)
    })
    shared.play("play-retried")(sentAgainAfter(_.close()))
    shared.play("play-polled") {
      val response = shared.step(get.execute())
      atServer.next()
      val answered = markAnd(shared.take(requests).sendResponseHeaders(200, -1))
      // The client says that it is done a moment before it completes the future inside.
      while (!Scene.isDone(response.toCompletableFuture)) Thread.sleep(1)
      byHeaders(answered, shared.step { require(response.isDone); shared.mark() }, isDirect = true)
    }
    shared.play("play-streamed") {
      shared.step(get.execute(Chunks))
      val (call, _) = (shared.take(requests), atServer.next())
      shared.step(call.sendResponseHeaders(200, 0))
      for (_ <- 1 to 2) crosses(markAnd { call.getResponseBody.write("line".getBytes); call.getResponseBody.flush() }, atClient.next())
      shared.step(call.close())
    }
  }

  /** Sends a note for each chunk. */
  private object Chunks extends StreamedAsyncHandler[Unit] with Subscriber[HttpResponseBodyPart] {
    def onStream(body: Publisher[HttpResponseBodyPart]): State = { body.subscribe(this); State.CONTINUE }
    def onSubscribe(subscription: Subscription): Unit = subscription.request(9)
    def onNext(part: HttpResponseBodyPart): Unit = atClient.add()

    def onStatusReceived(status: HttpResponseStatus): State = State.CONTINUE
    def onHeadersReceived(headers: HttpHeaders): State = State.CONTINUE
    def onBodyPartReceived(part: HttpResponseBodyPart): State = State.CONTINUE
    def onThrowable(failure: Throwable): Unit = failure.printStackTrace()
    def onError(failure: Throwable): Unit = failure.printStackTrace()
    def onCompleted(): Unit = ()
    def onComplete(): Unit = ()
  }
}
