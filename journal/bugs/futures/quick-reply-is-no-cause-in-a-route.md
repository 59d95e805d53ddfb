# A reply that came early did not cause a route's body (quick-reply-is-no-cause-in-a-route)

**Found by** a tester.

**How it showed.** With `onSuccess(customer) & onSuccess(paid)`, `must be caused by` held if the payment answered last, and was reported in 10 flows of 10 if it answered first.

**Cause.** Pekko HTTP reads a finished future, where it would otherwise set a callback. A read is a cause only for whoever made the future, and the request's first strand had made it, not the continuation that read it.

**Fix.** The contract now counts a request, with all its continuations, as one maker.

| Option | Why not |
|---|---|
| Each read by a directive is a cause | A cached future is state, and its old chain would then cause every request |
| The maker must be among those that set the reader up | A continuation that records nothing shares its set-up, so that line of descent is not kept |

**Tests.** `httpFinishedFutures` in `OrderIT`, seen failing, which also keeps a cached future state; `lab/finds/run quick-reply-is-no-cause-in-a-route`.

**Cost.** Each set-up has a number where it had a flag.
