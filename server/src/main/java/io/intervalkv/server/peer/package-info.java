/**
 * The connections between event loops of different nodes, failure detection and the cluster time.
 */
package io.intervalkv.server.peer;
