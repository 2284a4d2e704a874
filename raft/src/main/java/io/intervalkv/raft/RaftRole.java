package io.intervalkv.raft;

/** The role of a replica in its current term. */
public enum RaftRole {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
