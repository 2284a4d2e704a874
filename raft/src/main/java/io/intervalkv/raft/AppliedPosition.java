package io.intervalkv.raft;

/** The last entry that a state machine, or a snapshot of it, includes, and the membership there. */
public record AppliedPosition(LogPosition position, Membership membership) {}
