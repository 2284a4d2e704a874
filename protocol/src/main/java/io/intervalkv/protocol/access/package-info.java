/** Grants per namespace, revoked certificates, and the owners of ids. */
package io.intervalkv.protocol.access;
