/** Creates, deletes and reads change feeds. */
package io.intervalkv.client.internal.feed;
