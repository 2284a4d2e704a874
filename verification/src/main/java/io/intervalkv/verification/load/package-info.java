/**
 * Runs the workloads through the client, the gateway and the commands, and records their results. A
 * violation that one call shows by itself is detected here, and recorded as an anomaly.
 */
package io.intervalkv.verification.load;
