# A crossing whose partner was not known passed for a root

**Found by** the test of the crossings. Correct services were reported, and violations were missed with no gap.

| Id | What was taken as proof that no write led to the read | Now |
|---|---|---|
| bridge-1 | A proof that differed, since a deserializer had used its buffer up | Another proof is an unsure link, and a Kafka read takes its proof from the raw record |
| bridge-5 | A read with no position | It fits every write of its topic |
| bridge-8 | A later part of a request that came after the answer | A request is dated by its first part. A part whose call is not known fits |
| bridge-11, bridge-12, bridge-16 | A 2xx while the server had recorded no response | That inference is deleted. No agent sees a proxy's retry |
| bridge-13 | A journal's write that timed out | If it was read, it stays in doubt |

A library of calls that cannot be hooked now makes its node a gap.

**Cost.** Callers of third parties get more suspects. services-notifying and services-overlapping fail after the fix, and are open. In one run of `notifying` on shared cores, 0% of `through`, 3.0% of `caused by` and 26.3% of plain `preceded by` became suspects.

**Tests.** `CrossingsTest`, `SpoiltCrossingsTest`, `UnknownLibraryIT` and `KafkaIT`. Three rows of `CrossingsTest` had demanded the false reports.
`ThirdPartyTest` gave its entrance no call and demanded a report, so it failed. It now demands the report with the call, and a suspect without.
