# A replaced authority's admin still got in

Found as upkeep-5 by a second examination of the operator's tools.

**How it showed.** After every credential was replaced, a client with the old admin's folder resumed its last TLS session, and cleared the rules.

**Cause.** A resumed session never reaches the trust manager. Tried on the other ports, 0.2.0 also resumed old sessions on the ledger's port and on the two of the monitor's own protocol.

**Fix.** The API checks the certificate against the present authority at each request, and the three other ports after each handshake. Turning tickets off would not have covered a connection
to the API that stays open, and Ratis does not offer it.

Connections that were already open are [kept-8](kept-8-open-connections.md).

**Test.** `MonitorTest.aSessionFromBeforeTheAuthorityWasReplacedAdmitsNoOne`, for the API and the agents' port. The ledger's port was checked by hand. **Cost.** One check of a certificate for each request.
