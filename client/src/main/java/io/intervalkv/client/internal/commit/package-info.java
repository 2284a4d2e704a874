/** Commits one attempt. {@code AttemptCommit} lists the steps. */
package io.intervalkv.client.internal.commit;
