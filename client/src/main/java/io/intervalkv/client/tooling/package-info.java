/** For IntervalKV's own tools. Not part of the public API: any release may change it. */
package io.intervalkv.client.tooling;
