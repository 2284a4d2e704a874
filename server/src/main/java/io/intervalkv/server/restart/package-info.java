/** Checks after a restart that a disk is not older than what its replicas have acknowledged. */
package io.intervalkv.server.restart;
