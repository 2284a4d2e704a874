/** The creation of a cluster, the joining of later nodes, and the stored identity of a node. */
package io.intervalkv.server.formation;
