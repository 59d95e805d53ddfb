# `--strict` accepted a file that requires another service's event

**Found by** the list of known issues.

**How it showed.** A file that applies to shipping required an event that only billing has. Correct flows were reported, and `--strict` did not warn.

**Cause.** The catalog named no service.

**Fix.** Each entry of the catalog lists the services that have told of it, and `rules apply` warns, or with `--strict` refuses. We did not make the engine doubt such an event. The contract says that the pattern matches only in those services, and a service that never has its event, while its neighbour does, is just what such a rule is to find. Names that are found on a class path would not tell either, since services share jars.

A tester then found that an entry of 0.8.0 took the first service that told of it again for its only one, so that `--strict` refused the file of a job that was not running. Such an entry now stays of any service (upgrade-forgets-a-services-events, `CatalogTest`).

**Test.** `CatalogCheckTest.anEventThatOnlyAnotherServiceHasHadIsDoubted`, and the find of this name.
