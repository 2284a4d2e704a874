# A certificate that was installed before its start was never loaded

**Found by** an independent tester. The node kept its old certificate until that expired.

**Cause.** `TlsDirectory` validated each version of its files only once.

**Fix.** It validates refused content again, at most once a second.

**Test.** `CertificateChainTest.loadsACertificateThatWasInstalledBeforeItsStart`.
