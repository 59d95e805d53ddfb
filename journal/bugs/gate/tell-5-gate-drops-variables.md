# tell-5: `gate` took variables out of its command's environment

**Found by** the examination of the clients.

**How it showed.** A test took its case from the variable `shop.order`. Under `gate` the variable was gone, the test ran its default case, and the gate passed.
Exported variables named `home`, `root` or `tuning` were overwritten.

**Cause.** Debian's `/bin/sh` is dash, which drops each variable whose name is no shell word. The environment passed through it twice: in the release's launcher, and
in the shell that marks the command for the fix of seen-6.

**Fix.** The first launcher saves its environment as the kernel has it, and the gate gives exactly that to its command. `prlimit` sets the mark, with no shell.
This replaces the four variables that the launcher used to set aside by name.

**The first try failed** (tell-10, from the same examination). It used bash in both places, since bash passes such names on. But bash rewrites an exported `SHELLOPTS`, so a test
script lost `errexit` and the gate passed. With `nounset` in it no command ran at all, and `BASH_ENV` overwrote variables. No shell leaves an environment alone.

The second try made gzip warn at every run, since that file's size is given as 0 (gone-7).

**Cost.** `gate` needs `prlimit`.

**The third try.** The saved environment had to fit in one variable of 128 kB when packed, or the launcher failed with "Argument list too long". It now goes through descriptor 7, with no gzip. `GateIT` has 320 kB of random variables.

**Tests.** `lab/finds/run tell-5 tell-10`, which failed before, and `GateIT.theCommandHasTheCallersEnvironment`.
