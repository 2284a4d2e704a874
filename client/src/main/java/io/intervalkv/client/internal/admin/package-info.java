/** The status of a cluster, changes of its nodes, and restores. */
package io.intervalkv.client.internal.admin;
