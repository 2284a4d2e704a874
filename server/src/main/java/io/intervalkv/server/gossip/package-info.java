/** The exchange of committed cluster maps between nodes. */
package io.intervalkv.server.gossip;
