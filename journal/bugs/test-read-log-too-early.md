# A test read a node's log before its last line

**Found by** a run of `.ci/run` on busy cores: `TlsCommandsTest.logsNoValues` missed `requires TLS`.

**Cause.** A node writes its log on another thread, so a client can get a refusal before its line exists.

**Fix.** The test waits for that line. Its assertions are unchanged, and now cover all earlier lines.
