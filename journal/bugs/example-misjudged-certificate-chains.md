# The Node.js example misjudged certificate chains of other tools

**Found by** a review, and reproduced with a real gateway. A running session replaced working credentials with a certificate that had no role,
lacked `clientAuth`, or had an issuer that is no authority. Its next connection failed. It also ignored a valid chain whose intermediates were out of order.

**Cause.** `isChainValid` checked only dates and signatures, in one pass.

**Fix.** It also checks the role, the extended key usage and the intermediates' CA flag, and searches the path in any order.
It checks neither basic key usages nor path length or name constraints, which Node.js 20 does not expose. `intervalkv certificates check` runs the JDK's validation.

The first version accepted a role beside a second `OU`, or in a multi-valued RDN, which an independent tester found.

**Test.** Six chain cases of `examples/node/tls.test.js` fail without the fix. In the rerun, the session agreed with `certificates check` on all 15 directories.

**Cost.** None was measured.
