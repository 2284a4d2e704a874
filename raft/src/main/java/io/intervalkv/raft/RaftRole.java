package io.intervalkv.raft;

/** The role of a replica in its current term. A learner is always a follower. */
public enum RaftRole {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
