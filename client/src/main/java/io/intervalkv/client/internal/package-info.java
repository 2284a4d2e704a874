/** The client's side of reads, commits and retries. Not part of the API. */
package io.intervalkv.client.internal;
