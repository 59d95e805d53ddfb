import io.netty.buffer.ByteBuf
import io.netty.channel._
import java.net.Socket
import java.nio.charset.StandardCharsets.US_ASCII
import java.util.concurrent.{Executors, Semaphore}
import org.quartz._
import scala.concurrent.Await
import scala.concurrent.duration._

class OrderJob extends Job {
  def execute(context: JobExecutionContext): Unit = Main.serve(context.getJobDetail.getKey.getName)
}

/** Each job asks an actor and waits, on the threads of Undertow, Quartz or Netty. The control has a pool of the JDK's. */
object Main extends Case {
  private val port = sys.env("PORT").toInt
  private val served = new Semaphore(0)

  def serve(job: String): Unit = {
    val Array(action, k) = job.trim.split("=")
    if (action != "release") Await.result(capture(k), 10.seconds)
    if (action != "capture") release(k)
    served.release()
  }

  /** A plain socket, so that the agent sees no call. */
  private def write(port: Int, text: String): Unit = {
    val socket = new Socket("127.0.0.1", port)
    socket.getOutputStream.write(text.getBytes(US_ASCII))
    served.acquire()
    socket.close()
  }

  private def undertow(): String => Unit = {
    val handler = new io.undertow.server.handlers.BlockingHandler(exchange => serve(exchange.getQueryString))
    io.undertow.Undertow.builder.addHttpListener(port + 7, "127.0.0.1").setHandler(handler).build.start()
    job => write(port + 7, s"GET /?$job HTTP/1.0\r\n\r\n")
  }

  private def quartz(): String => Unit = {
    val scheduler = org.quartz.impl.StdSchedulerFactory.getDefaultScheduler
    scheduler.start()
    job => {
      scheduler.scheduleJob(JobBuilder.newJob(classOf[OrderJob]).withIdentity(job).build, TriggerBuilder.newTrigger.startNow.build)
      served.acquire()
    }
  }

  private def netty(): String => Unit = {
    val workers = new io.netty.util.concurrent.DefaultEventExecutorGroup(4)
    val connections = new ChannelInitializer[Channel] {
      def initChannel(channel: Channel): Unit = channel.pipeline.addLast(workers, new SimpleChannelInboundHandler[ByteBuf] {
        def channelRead0(context: ChannelHandlerContext, job: ByteBuf): Unit = serve(job.toString(US_ASCII))
      })
    }
    new io.netty.bootstrap.ServerBootstrap().group(new nio.NioEventLoopGroup(2)).channel(classOf[socket.nio.NioServerSocketChannel])
      .childHandler(connections).bind("127.0.0.1", port + 8).sync()
    write(port + 8, _)
  }

  private def jdk(): String => Unit = {
    val pool = Executors.newFixedThreadPool(4)
    job => { pool.execute(() => serve(job)); served.acquire() }
  }

  def play(): Unit = for ((name, give) <- if (control) List("jdk" -> jdk()) else List("undertow" -> undertow(), "quartz" -> quartz(), "netty" -> netty())) {
    for (i <- 1 to 20) { give(s"order=$name-order/$i"); expect(s"$name-order/$i", held = "paid paid-cause own-payment") }
    for (i <- 1 to 20) give(s"capture=$name-apart/$i")
    for (i <- 1 to 20) { give(s"release=$name-apart/$i"); expect(s"$name-apart/$i", held = "own-payment", violated = "paid paid-cause") }
  }
}
