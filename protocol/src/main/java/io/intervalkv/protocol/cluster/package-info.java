/** The cluster map, and the addresses of nodes and their event loops. */
package io.intervalkv.protocol.cluster;
