# `--strict` accepted a file that requires another service's event

**Found by** the list of known issues.

**How it showed.** A file that applies to shipping required an event that only billing has. Correct flows were reported, and `--strict` did not warn.

**Cause.** The catalog named no service.

**Fix.** Each entry of the catalog lists the services that have told of it, and `rules apply` warns, or with `--strict` refuses. We did not make the engine doubt such an event. The contract says that the pattern matches only in those services, and a service that never has its event, while its neighbour does, is just what such a rule is to find. Names that are found on a class path would not tell either, since services share jars.

**Test.** `CatalogCheckTest.anEventThatOnlyAnotherServiceHasHadIsDoubted`, and the find of this name.
