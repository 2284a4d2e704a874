/** What nodes report about themselves. These types do not change with the wire format. */
package io.intervalkv.client.status;
