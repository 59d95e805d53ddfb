# The record of changes, and who may make them

## The problem

One `admin` folder, good for ten years, changed everything, and nothing said who had used it. Rules decide which fields leave an application, so that is the first thing a security review asks about.

## Where an entry is written

| Option | Finding |
|---|---|
| A log line on the monitor that took the request | Lost with that monitor, and written for changes that then fail |
| A second ledger command after the change | A takeover between the two leaves a change with no entry |
| **The ledger's state machine, in the step that applies the change** | Chosen. Each operator's command carries its author, and a repeat that changes nothing writes nothing |

Founding a cluster and recovering one happen while there is no ledger to write to. They are noted just after, once for each author and generation.
`AuditTest` lists the server's own routes, and fails for a POST that it has not seen leave an entry. `AuditTakeoverTest` changes the leader between changes.

Entries are never deleted. A limit would let a flood of harmless changes push out the one that matters.

## Where a set's admin is stopped

Also in the state machine. A switch names a rule and a mute names a group, so their set is a fact of the ledger, and a rule can move between the API's check and the change.

A set's admin has `OU=reader` first. An earlier release that meets the certificate thus takes it for a reader's, and not for an admin's.

## Revocation

Serial numbers are in the ledger, and the API checks them at each request and while a stream lasts. A revocation list in a file would have to be copied to each monitor by hand.
The agents' port checks them too, and the monitors' does not: a monitor must be able to talk before it has a ledger.

## Sign-in

| Option | Finding |
|---|---|
| In every monitor | Each would need the client's secret, a public address and shared sessions |
| Trust a proxy's header | Whoever reaches the port can write the header |
| **In `web`, on Nimbus's OpenID Connect SDK** | Chosen. It passes on the name and the sets, and the monitors record both it and the person. It cannot grant more than its own certificate has |

Sessions are random secrets in memory, so there is no key to keep, and a restart costs one redirect.
The browser test runs against Keycloak, from Maven Central. It is part of the page's tests, so `mvn verify` does not need it.

## Limits

- Readers are not kept to a set.
- A restore from a backup forgets later revocations, so it [ends people's certificates](../bugs/security/restore-undoes-a-revocation.md).
