# CI did not run Error Prone on most modules

**Found by** a build by hand, which refused a test that CI had just compiled.

**Cause.** `.ci/run` first ran `./causeline --version`, whose quick build leaves the linters out. `mvn verify` then found those classes up to date, and never called the compiler.

**Fix.** CI compiles a copy of the sources with the linters, beside its other parts. At first it compiled them before everything else, and then took 1,761 s where 1,500 are allowed.

**Test.** None. `RingTest` at 88ee6f9e fails that step.
