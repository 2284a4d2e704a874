/** The futures that applications get, cancellation, and waits for results. */
package io.intervalkv.client.internal.future;
