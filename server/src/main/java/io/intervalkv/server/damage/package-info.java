/** Finds the damaged files of one loop, and confines their effect. See docs/disk-faults.md. */
@NullMarked
package io.intervalkv.server.damage;

import org.jspecify.annotations.NullMarked;
