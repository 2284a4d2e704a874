/** The access control, admission and scheduling of requests before they reach a replica. */
package io.intervalkv.server.request;
