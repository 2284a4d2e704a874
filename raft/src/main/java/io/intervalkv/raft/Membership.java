package io.intervalkv.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positive member ids of a group. Learners receive the log, but are in no quorum.
 *
 * <p>A <em>joint</em> membership replaces one voter with another. Both are among the voters, and a
 * quorum needs a majority without the one and a majority without the other. Unlike a plain group
 * with one more voter, it survives the loss of both.
 *
 * @param joiningId the new voter of a joint membership, otherwise 0
 * @param leavingId the replaced voter of a joint membership, otherwise 0
 * @param generation the host's label; Raft does not interpret it
 * @param admissions at most one per member; only the leader changes them
 */
public record Membership(
    List<Integer> voters,
    List<Integer> learners,
    int joiningId,
    int leavingId,
    long generation,
    List<Admission> admissions) {
  private static final int HEADER_BYTES = Long.BYTES + 3 * Integer.BYTES;

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    admissions = List.copyOf(admissions);
  }

  public Membership(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, 0, 0, 0, List.of());
  }

  public Membership withLearners(List<Integer> newLearners, long newGeneration) {
    return new Membership(voters, newLearners, joiningId, leavingId, newGeneration, admissions);
  }

  /** Returns the joint membership in which {@code learnerId} replaces {@code voterId}. */
  public Membership startReplacement(int voterId, int learnerId) {
    return new Membership(
        Stream.concat(voters.stream(), Stream.of(learnerId)).toList(),
        removeId(learners, learnerId),
        learnerId,
        voterId,
        generation,
        admissions);
  }

  /** Returns the membership that follows this joint one. */
  public Membership finishReplacement() {
    return new Membership(removeId(voters, leavingId), learners, 0, 0, generation, admissions);
  }

  /** Returns this membership with those of {@code candidates} that belong to its members. */
  Membership withAdmissions(List<Admission> candidates) {
    List<Integer> memberIds = listMembers();
    return new Membership(
        voters,
        learners,
        joiningId,
        leavingId,
        generation,
        candidates.stream().filter(admission -> memberIds.contains(admission.memberId())).toList());
  }

  /** Returns a membership that admits the process of {@code credential}, if that is recovering. */
  Membership admitProcess(int memberId, Credential credential) {
    Admission current = findAdmission(memberId);
    if (!(credential instanceof Credential.Recovering process)
        || (current != null && current.token() == process.token())) {
      return this;
    }
    List<Admission> updated = new ArrayList<>(admissions);
    updated.removeIf(admission -> admission.memberId() == memberId);
    long incarnation = Admission.deriveIncarnation(getIncarnation(memberId), process.token());
    updated.add(new Admission(memberId, process.diskId(), process.token(), incarnation));
    return withAdmissions(updated);
  }

  public @Nullable Admission findAdmission(int memberId) {
    for (int index = 0; index < admissions.size(); index++) {
      if (admissions.get(index).memberId() == memberId) {
        return admissions.get(index);
      }
    }
    return null;
  }

  /** Returns the incarnation of {@code memberId}, or {@link Admission#NO_INCARNATION}. */
  public long getIncarnation(int memberId) {
    Admission admission = findAdmission(memberId);
    return admission == null ? Admission.NO_INCARNATION : admission.incarnation();
  }

  static List<Integer> removeId(List<Integer> memberIds, int removedId) {
    return memberIds.stream().filter(id -> id != removedId).toList();
  }

  public boolean isJoint() {
    return joiningId != 0;
  }

  public List<Integer> listMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Returns whether the voters that match {@code isIncluded} form a quorum. */
  public boolean isQuorum(IntPredicate isIncluded) {
    int includedCount = 0;
    boolean isSwappedVoterIncluded = false;
    for (int index = 0; index < voters.size(); index++) {
      int voterId = voters.get(index);
      if (isIncluded.test(voterId)) {
        includedCount++;
        isSwappedVoterIncluded |= isSwapped(voterId);
      }
    }
    return isQuorum(includedCount, isSwappedVoterIncluded);
  }

  /**
   * @param isSwappedVoterIncluded whether the joining or the leaving voter is among the counted
   *     ones
   */
  boolean isQuorum(int voterCount, boolean isSwappedVoterIncluded) {
    return 2 * (voterCount - (isSwappedVoterIncluded ? 1 : 0))
        > voters.size() - (isJoint() ? 1 : 0);
  }

  boolean isSwapped(int memberId) {
    return memberId == joiningId || memberId == leavingId;
  }

  /**
   * Returns the payload of a {@link LogEntry.Type#MEMBERSHIP} entry. The voter count is
   * complemented, which distinguishes it from the encoding of release 0.1, without admissions.
   */
  public byte[] encodeToBytes() {
    List<Integer> memberIds = listMembers();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            HEADER_BYTES
                + Integer.BYTES * (1 + memberIds.size())
                + Admission.BYTES * admissions.size());
    buffer.putLong(generation).putInt(joiningId).putInt(leavingId).putInt(~voters.size());
    buffer.putInt(admissions.size());
    admissions.forEach(admission -> admission.encode(buffer));
    memberIds.forEach(buffer::putInt);
    return buffer.array();
  }

  /**
   * Reverses {@link #encodeToBytes}.
   *
   * @throws IllegalArgumentException if {@code bytes} is not a valid encoding
   */
  public static Membership decode(byte[] bytes) {
    if (bytes.length >= HEADER_BYTES && bytes.length % Integer.BYTES == 0) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      long generation = buffer.getLong();
      int joiningId = buffer.getInt();
      int leavingId = buffer.getInt();
      int voterCount = buffer.getInt();
      List<Admission> admissions = new ArrayList<>();
      if (voterCount < 0 && buffer.hasRemaining()) {
        int admissionCount = buffer.getInt();
        if (admissionCount >= 0 && admissionCount <= buffer.remaining() / Admission.BYTES) {
          voterCount = ~voterCount;
          while (admissions.size() < admissionCount) {
            admissions.add(Admission.decode(buffer));
          }
        }
      }
      List<Integer> memberIds = new ArrayList<>();
      while (buffer.hasRemaining()) {
        memberIds.add(buffer.getInt());
      }
      if (voterCount >= 0 && voterCount <= memberIds.size()) {
        return new Membership(
            memberIds.subList(0, voterCount),
            memberIds.subList(voterCount, memberIds.size()),
            joiningId,
            leavingId,
            generation,
            admissions);
      }
    }
    throw new IllegalArgumentException("invalid membership of " + bytes.length + " bytes");
  }
}
