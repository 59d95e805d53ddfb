# A record whose topic an interceptor changed was cut from its write (bridge-7, outside-9)

**Found by** the test of the connectors, and by the cases from public bug reports. All 40 verdicts were wrong, with no gap.

**Cause.** The write took its topic from the argument of `send`, before the interceptors ran, and joined that with the real offset.

**Fix.** It takes the topic of the batch that the record joins. A client of an unknown version gets a second exit there, or one to any topic if that hook is silent.
The consumer had the same mistake: an interceptor's copy that named another topic fitted no write. It now enters from the topic that the poll fetched, or from any if there were several.

**Tests.** `KafkaIT`: `read rerouted`, and `anInterceptorsCopyEntersFromTheTopicThatWasFetched`.
