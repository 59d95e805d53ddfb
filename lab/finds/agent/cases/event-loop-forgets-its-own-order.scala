import io.netty.bootstrap.{Bootstrap, ServerBootstrap}
import io.netty.channel._
import io.netty.channel.local._
import java.util.concurrent.TimeUnit

/** Both events are on one channel's event loop, one after the other. Run it with `decided`. */
object Main extends Case {
  type Work = ChannelHandlerContext => Any
  def ack(k: String): Unit = dock() ! Ack(k)

  def play(): Unit = {
    val (loops, address) = (new DefaultEventLoopGroup(4), new LocalAddress("server"))
    val handlers = new ChannelInitializer[Channel] {
      def initChannel(channel: Channel): Unit = channel.pipeline.addLast(new ChannelInboundHandlerAdapter {
        override def channelRead(context: ChannelHandlerContext, work: Any): Unit = work.asInstanceOf[Work](context)
      })
    }
    new ServerBootstrap().group(loops).channel(classOf[LocalServerChannel]).childHandler(handlers).bind(address).sync()
    def say(works: Work*): Unit = {
      val client = new Bootstrap().group(loops).channel(classOf[LocalChannel]).handler(new ChannelInboundHandlerAdapter)
      val channel = client.connect(address).sync().channel
      for (work <- works) { channel.writeAndFlush(work); Thread.sleep(100) }
    }

    flow("wait-then-read", held = "paid", violated = "unpaid") { (k, _) =>
      say(_ => if (control) ack(k) else javaCapture(k).join(), _ => release(k))
    }
    flow("again", held = "paid", violated = "unpaid") { (k, _) =>
      val loop = loops.next()
      loop.execute(new Runnable {
        var runs = 0
        def run(): Unit = {
          runs += 1
          val next: Runnable = if (control) () => release(k) else this
          if (runs == 1) { ack(k); loop.schedule(next, 10, TimeUnit.MILLISECONDS) } else release(k)
        }
      })
    }
  }
}
