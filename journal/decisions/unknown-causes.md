# Unknown causes with a known past

**The problem.** Two things come back without their stamp: a delivery that a journal has recovered, and a receipt whose own confirmation was lost. Their order is known, by the recovery or by the later confirmation. Their causes were taken for complete, which gave false reports.

| Option | Verdict |
|---|---|
| An unknown past, dated then | It needs no code. But every later `preceded by` in that actor's future becomes a suspect until its window has passed that date, so one restart of an outbox would cost minutes of true reports |
| A new mark that hides causes | It changes the agents' protocol, and each short path of the monitors would have to learn it |
| Keep the first send's stamp by delivery id, across a restart | A replay need not give the same ids, and a new actor has no such table |
| Pass an actor that hides causes, as a stream or the receptionist does | Chosen |

`UnknownCauses` sends from the running step to a stand-in that serves once, and so orders nothing. The monitors already answer for such an actor that an event *may* be a cause if it came before, and is none if it did not. So a release that races with its `Ack` is still reported under `must be caused by`.

The stand-in receives a send of the actor's own, and not a root. A root there would have kept reports from paging.

**Cost.** Two records each time. It was not timed, since only a recovery or a lost message leads here.
