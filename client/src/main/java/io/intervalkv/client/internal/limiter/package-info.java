/** Bounds the calls that a session starts. */
package io.intervalkv.client.internal.limiter;
