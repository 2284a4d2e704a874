/** One attempt before its commit: its accesses, its consistent reads and its intents. */
package io.intervalkv.client.internal.attempt;
