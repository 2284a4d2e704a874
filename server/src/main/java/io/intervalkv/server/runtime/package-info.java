/**
 * Runs a node on real threads, sockets and files. The only package of the server that is not
 * deterministic.
 */
package io.intervalkv.server.runtime;
