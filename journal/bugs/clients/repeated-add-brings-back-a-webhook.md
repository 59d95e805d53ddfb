# repeated-add-brings-back-a-webhook: a command's own repeat brought back a removed webhook

**Found by** a tester.

**How it showed.** The answer to `webhooks add` was lost, somebody removed the webhook, and the repeat added it again.

**Cause.** A change's subject was the webhook's id, which each attempt draws anew.

**Fix.** An add's subject is the set and the URL. A removal names only an id, so the ledger gives it the stored webhook's subject as a second one. `monitors replace` had the same fault for the monitor that it replaces, and gets a second subject too.
The repeat is answered with 409, since no id that it could give still exists.

An id that is a digest of the URL would have needed no second subject, but readers could then test guesses of the URL.

**Cost.** A field in the list of recent changes, in format 14.

**Tests.** `EveryRouteTest`, and `lab/finds/run repeated-add-brings-back-a-webhook`.
