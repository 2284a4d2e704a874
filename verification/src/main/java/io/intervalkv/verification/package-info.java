/** Runs a verification, and injects the faults of a temporary cluster. See docs/verification.md. */
package io.intervalkv.verification;
