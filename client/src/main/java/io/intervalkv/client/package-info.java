/** The public API. {@link io.intervalkv.client.Database#connect(String)} opens a session. */
package io.intervalkv.client;
