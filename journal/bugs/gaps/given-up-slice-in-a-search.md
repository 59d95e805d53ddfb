# A slice that was given up for a question left a gap with the wrong reason

**Found by** `DeadlyInputTest`, with new dice. It makes the first work on any slice deadly, and that had always been linking.

**How it showed.** This time it was a question about a slice that had been judged. The slice was given up, as it should be. But nobody links it again, so no gap said so, and the trigger's gap said that its events were "no longer kept".

**Fix.** A reply says that it has met such a slice, and the trigger's gap then gives that as its reason. Older monitors read the new value as any partial reply.
