# A newcomer's trial of the short manual

A model that had read only the README and the guide cloned the project at about f988a754, and wrote a pharmacy in typed Pekko with one race: it dispensed on `Approved`, without waiting for `Cleared`.

**It had its report about four minutes after the clone, and nothing stopped it.** Its own rule gave ten violations with the right fork and lines, and held for all 407 triggers after its fix.

| What it tried | What it found |
|---|---|
| `rules suggest` | Of ten proposals, one was a clue and one worth keeping. The real rule was never proposed, and the clue still failed after the fix |
| `rules try` | Two suspects asked whether a pattern was misspelt, though it had matched 460 times. The guide's usual `sends` could not be judged, and with `receives` the report had no fork |
| `map` | It left out an ask's reply and the dead letters, and did not say so |
| `catalog` | It listed a start for the class that only encloses the actors |
| The guide | One step named no command |
