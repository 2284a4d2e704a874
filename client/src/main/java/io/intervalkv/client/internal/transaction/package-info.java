/** The API of read-write transactions, with retries and idempotency keys. */
package io.intervalkv.client.internal.transaction;
