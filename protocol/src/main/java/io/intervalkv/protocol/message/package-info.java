/** The requests that a node serves, and their replies. */
package io.intervalkv.protocol.message;
