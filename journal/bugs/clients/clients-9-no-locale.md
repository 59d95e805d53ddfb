# clients-9: with no locale, a search missed and output lost its letters

**Found by** the examination of the clients, clients-9.

**How it showed.** With `LANG` unset, `reports --key Zürich` said that no report fits. On JDK 25, `rules show` printed `Z?rich`.

**Cause.** The JVM decodes its arguments by the locale, whatever `file.encoding` says, and later JDKs encode their output by it too.

**Fix.** The launcher runs the JVM under `C.UTF-8` where the locale is plain ASCII, and the output is always UTF-8. `gate` gives its command the caller's
own locale back. An argument that still cannot be decoded is refused, and no longer searched for.

**What was considered.** `-Dsun.jnu.encoding` is read only after the arguments have been decoded, and is not a supported setting.

**Cost.** One call of `locale` in each command. A value that holds U+FFFD itself can be searched for only through the HTTP API.

**Test.** `GateIT.withNoLocaleTextIsKeptAndTheCommandStillHasNone`, and `lab/finds/run clients-9`, which fails on f7636bf9.
