package testapp

import kotlin.coroutines.{Continuation, CoroutineContext, EmptyCoroutineContext}
import kotlin.jvm.functions.Function2
import kotlinx.coroutines.{BuildersKt, CoroutineScope, CoroutineStart, Dispatchers, GlobalScope}

/** Kotlin's coroutines, as Kotlin's compiler would call them. */
final class CoroutineScenes(shared: Shared) {
  import shared._

  private val heard = new Marks(shared)
  private val note: Function2[CoroutineScope, Continuation[_ >: kotlin.Unit], AnyRef] = (_, _) => { heard.add(); kotlin.Unit.INSTANCE }

  def playAll(): Unit = {
    play("coroutines-launch") {
      step(BuildersKt.launch(GlobalScope.INSTANCE, Dispatchers.getDefault, CoroutineStart.DEFAULT, note))
      Claims.hasKnownPast(heard.next(), false)
    }
    for ((name, context) <- List[(String, CoroutineContext)]("here" -> EmptyCoroutineContext.INSTANCE, "elsewhere" -> Dispatchers.getDefault))
      play(s"coroutines-runBlocking-$name") {
        val (before, after) = step { val first = mark(); BuildersKt.runBlocking[kotlin.Unit](context, note); (first, mark()) }
        val inside = heard.next()
        List(inside, after).foreach(Claims.hasKnownPast(_, false))
        if (name == "here") Claims.before(before, inside)
        if (name == "here") Claims.sentByAnActor(inside)
      }
  }
}
