# The catalog listed a start for a class that only encloses an actor

**Found by** trying `rules suggest` on planted bugs.

**How it showed.** `catalog` had "Main starts", though no actor had that kind.

**Cause.** While a typed set-up runs, the class that holds its code is presumed to be its kind. That went into the catalog.

**Fix.** A start is listed once its kind is final. An entity's kind is known from the beginning.

**Cost.** An actor whose set-up never ends is not listed.

**Test.** `NotesIT.theCatalogHasNoStartOfAClassThatOnlyEnclosesAnActor`.
