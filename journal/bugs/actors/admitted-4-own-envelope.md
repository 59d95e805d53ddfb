# The message inside one's own sharding envelope has no send (admitted-4)

**Found by** the audit of the limits that the manual admits.

**How it showed.** 20 of 20 correct flows were reported, and 20 of 20 violations missed, in classic and typed sharding.

**Cause.** The send is recorded of the envelope. A shard passes its stamp on to whatever the extractor gives, so that class had a receive and no send, and nothing said so.

**Fix.** Wherever a relay passes on another of the application's messages than was sent, `Omissions.extracted` leaves a stand-in for each rule that names its send and not the envelope's. Those rules get a gap, and `status` names the envelope. A real send cannot be had: only the extractor knows what is inside, the agent may not run it, and it runs on another node. A send that the shard recorded would have the wrong actor and time.

**Cost.** A gap for such rules, whichever actor they name. The stand-in has the time of the extraction. So if sharding buffers a message for longer than a clause's window, that clause can still be misjudged.

**Test.** `SideDoorsIT.theSendOfWhatAnExtractorTakesOutIsOwnedUpTo`; `lab/finds/run admitted-4`.
