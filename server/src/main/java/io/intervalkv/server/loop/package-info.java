/** What the leaders of all data shards on one event loop share. */
package io.intervalkv.server.loop;
