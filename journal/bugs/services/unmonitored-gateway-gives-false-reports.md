# A gateway that passed a stamp on defeated `unmonitored calls`

**Found by** a tester of 0.8.0.

**How it showed.** A gateway with no agent took the payment, and called the docks with the headers that it had got. Paid orders were reported as unpaid.

**Cause.** A valid stamp was taken as proof that the caller has an agent. It proves only that some earlier caller had one.

**Fix.** Under `unmonitored calls`, a stamp no longer exempts a call or its response.

**Test.** `BlindspotsTest` with the hideout `GATEWAY`, and the find of this name.

**Cost.** With that declaration, a violation whose past has a stamped call within its window is a suspect, unless [the call is shown to be direct](unmonitored-doubts-linked-responses.md).
