/** The connections between event loops of different nodes, and failure detection. */
package io.intervalkv.server.peer;
