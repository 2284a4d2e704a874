# ExitCodeTest failed now and then

**Found by** a developer who repeated the tests with real processes on busy cores: one of three runs failed.

**Cause.** `node wait` printed that the node was still warming up, before the error that the test expects at the start of stderr.

**Fix.** The test class first waits for the warm-up. The assertion is unchanged, and so is the product.
