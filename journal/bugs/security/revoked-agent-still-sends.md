# revoked-agent-still-sends: an agent's certificate could not be revoked

**Found by** a reading of the journal.

**How it showed.** `revoke` refused it, so a leak from any application's host needed a new authority.

**Cause.** No port but the API's asked the ledger. The reason, that monitors must talk before they have a ledger, does not hold for agents.

**Fix.** `RoleCheck` asks at the handshake and at each read of an agent's connection. The node falls silent, under a gap. `revoke FOLDER` also takes every certificate in the folder, where it had skipped those not named `cert*.pem`.

**Cost.** One look-up in a set for each read of an agent's socket.

**Tests.** `AgentKeysTest.oneWhoseCertificateIsRevokedIsNotLetIn`, and `lab/finds/run revoked-agent-still-sends`.
