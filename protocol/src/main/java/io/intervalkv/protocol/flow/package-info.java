/** Admission control and pacing, shared by sessions and nodes. See docs/flow-control.md. */
@NullMarked
package io.intervalkv.protocol.flow;

import org.jspecify.annotations.NullMarked;
