# systemd did not restart a node that had booted with a wrong clock

**Found by** an independent tester, as a lead.

**Cause.** A certificate outside its validity period was a usage error, code 2, which the units exclude from restarts.

**Fix.** `server`, `proxy` and `gateway` exit with 3 in that case.

**Test.** `CertificateChainTest.exitsWithARestartableCodeBeforeTheStartOfTheCertificate`.
