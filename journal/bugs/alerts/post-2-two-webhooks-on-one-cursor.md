# post-2: two webhooks shared one cursor

**Found by** the examination of the clients' fixes, by reading.

**How it showed.** It was not seen on real processes. With `--webhook URL --webhook URL#values`, two threads posted to one receiver and moved one cursor. After a takeover, what
only the plain one had posted was never sent with its values.

**Cause.** The cursor leaves out `#values`, so that a change of mind repeats nothing. The list of webhooks was made distinct by the whole URL.

**Fix.** It is made distinct by the cursor, and the URL with values wins. Such a receiver now gets each item once, and not twice.

**Test.** `WebhookTest.aReceiverThatIsNamedWithAndWithoutValuesIsOne`, seen failing.
