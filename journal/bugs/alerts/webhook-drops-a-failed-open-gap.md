# webhook-drops-a-failed-open-gap: a webhook never got an open gap that it had failed on

**Found by** a tester.

**How it showed.** A receiver failed on an open gap, a rule was added, and the receiver was mended. It got nothing, while no metric showed a failure.

**Cause.** The failed item was dropped because its gap had a later version, which was to be posted in its own turn. But later versions of a gap that is still open, or that has only gained suspects, count as old news.

**Fix.** A gap that was set aside is offered as it is now, until it is taken or deleted. So its id is kept for a refusal with 400 too.

**Cost.** Such a gap's latest version may be posted twice.

**Tests.** `WebhookTest.aGapThatWasSetAsideArrivesThoughItIsRestated`, and `lab/finds/run webhook-drops-a-failed-open-gap`.
