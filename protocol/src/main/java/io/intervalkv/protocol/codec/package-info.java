/** The binary encoding of messages, log entries and stored records. */
package io.intervalkv.protocol.codec;
