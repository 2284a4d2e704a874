/** The counters, latency histograms and readiness of a node. */
package io.intervalkv.server.metrics;
