/** Checks a complete record. Uses neither the client nor a cluster. */
package io.intervalkv.verification.check;
