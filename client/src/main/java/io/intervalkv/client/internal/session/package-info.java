/** What all calls of a session share: its event loop, its versions and its requests. */
package io.intervalkv.client.internal.session;
