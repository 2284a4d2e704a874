# Repeating a finished `node remove` exited with 2

**Found by** an independent tester. The manual says to repeat an interrupted command, which failed if the removal had ended meanwhile.

**Cause.** The command looked the node up in the map, which no longer has it.

**Fix.** Ids are never reused, so an issued id that the map lacks is reported as removed. An unknown address still exits with 2:
the map does not keep it, so it cannot be told from a typing error.

**Test.** `NodeCommandTest`.
