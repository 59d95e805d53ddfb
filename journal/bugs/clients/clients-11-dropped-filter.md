# clients-11: a filter that could not be decoded was dropped

**Found by** the examination of the clients, clients-11.

**How it showed.** `GET /api/v1/reports?key=50%` answered 200 with every report.

**Cause.** Javalin gives null for a value that it cannot decode, which looks like a filter that was not given.

**Fix.** `Query.text` decodes the query with Jetty's strict decoder, and answers 400. The same kind had two more forms: bytes that are not UTF-8 became
replacement characters and found nothing, and of two values for one filter the second was dropped. Both are refused too.

An empty value still means no filter, and an unknown parameter is still ignored, since forms and caches send both.

**Cost.** None. **Test.** `QueryTest`, seen failing, and `lab/finds/run clients-11`.
