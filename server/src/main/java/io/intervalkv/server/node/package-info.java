/** Assembles a deterministic {@link io.intervalkv.server.node.Node} from the other packages. */
package io.intervalkv.server.node;
