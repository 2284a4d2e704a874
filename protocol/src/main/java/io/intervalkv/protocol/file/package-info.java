/** Access to the local file system that nodes and tools share. */
package io.intervalkv.protocol.file;
