/** Pure functions that compute the next cluster map: replica moves and preferred leaders. */
package io.intervalkv.server.placement;
