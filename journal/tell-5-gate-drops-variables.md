# tell-5: `gate` took variables out of its command's environment

**Found by** the tester of the clients.

**How it showed.** A test took its case from the variable `shop.order`. Under `gate` the variable was gone, the test ran its default case, and the gate passed.
Exported variables named `home`, `root` or `tuning` were overwritten.

**Cause.** Debian's `/bin/sh` is dash, which drops each variable whose name is no shell word. The environment passed through it twice: in the release's launcher, and
in the shell that marks the command for the fix of seen-6.

**Fix.** Both use bash, which passes such variables on. The launchers' own variables have the project's name as a prefix.

**What was considered.** The launcher could save its first environment in one variable. That fails above 128 kB, and Java cannot pass on bytes that are not text.

**Cost.** A release needs bash. The launcher in a checkout already did.

**Tests.** `lab/finds/run tell-5`, which CI repeats and the tester saw fail, and `OffspringTest.aVariableWhoseNameIsNoShellWordReachesTheCommand`.
