/**
 * The interfaces through which deterministic code gets time, randomness and threads, and utilities
 * for code on an event loop.
 */
package io.intervalkv.protocol.runtime;
