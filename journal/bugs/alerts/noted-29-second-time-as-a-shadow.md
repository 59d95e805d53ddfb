# noted-29: gaps and suspects of a shadow rule were posted

**Found by** a reading of the journal, and of `Audience`.

**How it showed.** A rule alerted, became a shadow, and was promoted again. A webhook that was new or behind then got the suspects and gaps of the quiet time. And when a shadow rule was promoted in another set, its open gap went to the old set's webhook too.

**Cause.** A rule's tags kept only its first promotion and its last demotion. `Audience` also asked apart whether the rule was the set's at some moment of a gap, and whether it alerted at some moment.

**Fix.** From format 8 the tags keep the last 50 quiet times. `RuleTags.alertedIn` asks for one moment at which both held.

**Cost.** Up to 50 pairs of times for each rule. The second change has no switch by format: a monitor that applies an old deletion of such a gap counts one miss fewer for that webhook than the old release did.

**Test.** `AddedWebhooksTest.nothingIsPostedOfASecondTimeAsAShadow` and `aSetThatHadARuleOnlyAsAShadowGetsNoneOfItsGaps`, both seen failing.
