/** The cluster time: its reference, and the bounds that each node measures for it. */
package io.intervalkv.server.time;
