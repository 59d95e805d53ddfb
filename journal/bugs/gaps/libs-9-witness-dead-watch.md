# The witness was blind on a dead connection (libs-9)

**Found by** the test of the deployment's tools. Its connections to the API server died with no reset, and a killed container's node ended after 596 s in place of 11.

**Cause.** Fabric8's informers replace a watch only after 5 to 10 minutes, and their public interface cannot change that.

**Fix.** `ResumedWatch` takes their place. It connects anew every 20 s, from the last version that it saw. A new informer would list instead, and miss the end of a pod that was deleted meanwhile. Waiting for a missed bookmark would take 90 s.
A watch that cannot be made is now said on standard error and tried again, where the witness used to exit and forget its ends.

**Cost.** Three connections a minute for each namespace, and as many for the nodes.

**Test.** `ResumedWatchTest` covers the new class. Only the find's script shows the old fault.
