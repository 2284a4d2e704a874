package io.intervalkv.storage.wal;

import static io.intervalkv.storage.wal.TestEntries.assertSameEntries;
import static io.intervalkv.storage.wal.TestEntries.createEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.raft.HardState;
import io.intervalkv.raft.LogEntry;
import io.intervalkv.raft.LogPosition;
import io.intervalkv.raft.RecoveredLog;
import io.intervalkv.storage.file.StorageIoException;
import io.intervalkv.storage.memory.InMemoryDirectory;
import io.intervalkv.storage.memory.InMemoryDirectory.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random operations, task orders, I/O failures, process kills and power losses. Each recovery
 * must yield exactly a prefix of the operations that includes every one reported as durable.
 */
class WriteAheadLogModelTest {
  private static final int SEED_COUNT = Integer.getInteger("wal.seedCount", 300);
  private static final int GROUP_COUNT = 3;
  private static final List<Fault> FAULTS = List.of(Fault.values());

  /** The term of this group counts the operations, which identifies the recovered prefix. */
  private static final int COUNTER_GROUP_ID = 99;

  @ParameterizedTest(name = "isCompressed={0}, maxIndexBytes={1}")
  @CsvSource({"false, 1000000", "true, 1000000", "false, 0", "true, 512"})
  void recoversEveryDurableOperation(boolean isCompressed, long maxIndexBytes) {
    long failedRecoveryCount = 0;
    long truncatedReadCount = 0;
    long lostOperationCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Scenario scenario = new Scenario(seed, isCompressed, maxIndexBytes);
      try {
        scenario.runScenario();
      } catch (RuntimeException | AssertionError | InvariantViolationError failure) {
        throw new AssertionError("seed " + seed + " failed", failure);
      }
      failedRecoveryCount += scenario.failedRecoveryCount;
      truncatedReadCount += scenario.truncatedReadCount;
      lostOperationCount += scenario.lostOperationCount;
    }
    assertThat(List.of(failedRecoveryCount, truncatedReadCount, lostOperationCount))
        .allMatch(count -> count > SEED_COUNT);
  }

  private record GroupModel(HardState hardState, LogPosition base, List<LogEntry> entries) {
    static final GroupModel EMPTY = new GroupModel(HardState.INITIAL, LogPosition.START, List.of());

    long getLastIndex() {
      return base.index() + entries.size();
    }

    LogPosition getPosition(long index) {
      return index == base.index() ? base : getRange(index, index + 1).getFirst().getPosition();
    }

    List<LogEntry> getRange(long firstIndex, long endIndex) {
      return entries.subList(
          (int) (firstIndex - base.index() - 1), (int) (endIndex - base.index() - 1));
    }

    GroupModel resetTo(LogPosition position) {
      return new GroupModel(hardState, position, List.of());
    }
  }

  private record Model(List<GroupModel> groups, long incarnation) {}

  private static final class Scenario {
    final boolean isCompressed;
    final SplittableRandom random;
    final InMemoryDirectory directory;
    final LogSettings settings;
    final ManualScheduler scheduler = new ManualScheduler();
    final Map<Integer, LogPosition> appliedPositions = new HashMap<>();
    final List<Model> history = new ArrayList<>();
    final int[] discardCounts = new int[GROUP_COUNT];
    List<GroupModel> groups;
    long incarnation;
    WriteAheadLog log;
    DurablePosition reportedPosition = DurablePosition.START;
    int durableOperation;
    long term = 1;
    int failedRecoveryCount;
    int truncatedReadCount;
    int lostOperationCount;

    Scenario(long seed, boolean isCompressed, long maxIndexBytes) {
      this.isCompressed = isCompressed;
      random = new SplittableRandom(seed);
      directory = new InMemoryDirectory(seed);
      settings =
          new LogSettings(random.nextInt(512, 4096), random.nextInt(8192))
              .limitIndex(maxIndexBytes);
      history.add(new Model(Collections.nCopies(GROUP_COUNT, GroupModel.EMPTY), 0));
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        appliedPositions.put(groupId, LogPosition.START);
      }
    }

    void runScenario() {
      for (int round = 0; round < 20; round++) {
        recoverLog();
        if (random.nextBoolean()) {
          injectFault(60);
        }
        try {
          for (int stepCount = random.nextInt(4) == 0 ? 0 : random.nextInt(150);
              stepCount > 0;
              stepCount--) {
            runOperation(random.nextInt(GROUP_COUNT));
            runRandomTasks();
          }
        } catch (StorageIoException exception) {
          assertThat(exception).hasMessageContaining("injected");
        }
        assertThat(log.getDurablePosition()).isGreaterThanOrEqualTo(reportedPosition);
        reportedPosition = log.getDurablePosition();
        crashProcess();
      }
      recoverLog();
    }

    void injectFault(int maxSuccessCount) {
      directory.injectFault(
          FAULTS.get(random.nextInt(FAULTS.size())), random.nextInt(maxSuccessCount));
    }

    void crashProcess() {
      directory.clearFault();
      if (random.nextBoolean()) {
        directory.simulatePowerLoss();
      }
    }

    void runRandomTasks() {
      for (int taskCount = random.nextInt(8); taskCount > 0; taskCount--) {
        scheduler.runRandomTask(random);
      }
    }

    void recoverLog() {
      log = null;
      while (log == null) {
        if (random.nextInt(3) == 0) {
          injectFault(16);
        }
        try {
          log = scheduler.openLog(directory, settings, appliedPositions);
          directory.clearFault();
        } catch (StorageIoException exception) {
          assertThat(exception).hasMessageContaining("injected");
          failedRecoveryCount++;
          crashProcess();
        }
      }
      int operation = (int) log.takeRecoveredLog(COUNTER_GROUP_ID).hardState().term();
      assertThat(operation).isBetween(durableOperation, history.size() - 1);
      lostOperationCount += history.size() - 1 - operation;
      history.subList(operation + 1, history.size()).clear();
      durableOperation = operation;
      groups = new ArrayList<>(history.getLast().groups());
      incarnation = history.getLast().incarnation();
      assertThat(log.getDurablePosition().incarnation()).isEqualTo(incarnation);
      assertThat(log.getDurablePosition()).isGreaterThanOrEqualTo(reportedPosition);
      reportedPosition = log.getDurablePosition();
      term++;
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        GroupModel group = groups.get(groupId);
        LogPosition applied = appliedPositions.get(groupId);
        if (group.getLastIndex() < applied.index()
            || !group.getPosition(applied.index()).equals(applied)) {
          group = group.resetTo(applied);
          groups.set(groupId, group);
        }
        RecoveredLog recovered = log.takeRecoveredLog(groupId);
        assertThat(recovered.hardState()).isEqualTo(group.hardState());
        assertSameEntries(
            recovered.entries(), group.getRange(applied.index() + 1, group.getLastIndex() + 1));
      }
    }

    void runOperation(int groupId) {
      GroupModel group = groups.get(groupId);
      long appliedIndex = appliedPositions.get(groupId).index();
      int choice = random.nextInt(100);
      if (choice < 45) {
        appendEntry(groupId, group.getLastIndex() + 1);
      } else if (choice < 52) {
        term++;
        discardCounts[groupId]++;
        appendEntry(groupId, random.nextLong(appliedIndex, group.getLastIndex() + 1) + 1);
      } else if (choice < 57) {
        HardState state = new HardState(++term, random.nextInt(4));
        log.getLogStore(groupId).saveHardState(state);
        recordOperation(groupId, new GroupModel(state, group.base(), group.entries()));
      } else if (choice < 75) {
        flushState(
            groupId, group.getPosition(random.nextLong(appliedIndex, group.getLastIndex() + 1)));
      } else if (choice < 77) {
        LogPosition snapshot = new LogPosition(appliedIndex + random.nextInt(1, 6), ++term);
        flushState(groupId, snapshot);
        runRandomTasks();
        log.getLogStore(groupId).resetLog(snapshot);
        discardCounts[groupId]++;
        recordOperation(groupId, group.resetTo(snapshot));
      } else if (choice < 78) {
        log.removeGroup(groupId);
        discardCounts[groupId]++;
        recordOperation(groupId, GroupModel.EMPTY);
        scheduler.runSyncs();
        appliedPositions.put(groupId, LogPosition.START);
      } else if (choice < 80) {
        log.setIncarnation(++incarnation);
        recordOperation(groupId, group);
      } else {
        verifyRead(groupId);
      }
    }

    void appendEntry(int groupId, long index) {
      GroupModel group = groups.get(groupId);
      int payloadBytes = random.nextInt(random.nextInt(20) == 0 ? 6000 : 300);
      LogEntry entry = createEntry(index, term, payloadBytes);
      if (isCompressed) {
        entry = SimilarPayloads.createEntry(index, term, payloadBytes);
        log.setPayloadLayout(groupId, SimilarPayloads.createLayout(groupId));
      }
      log.getLogStore(groupId).appendEntry(entry);
      List<LogEntry> entries = new ArrayList<>(group.getRange(group.base().index() + 1, index));
      entries.add(entry);
      recordOperation(groupId, new GroupModel(group.hardState(), group.base(), entries));
    }

    void flushState(int groupId, LogPosition position) {
      appliedPositions.put(groupId, position);
      log.reportFlushedIndex(groupId, position.index());
    }

    void recordOperation(int groupId, GroupModel group) {
      groups.set(groupId, group);
      int operation = history.size();
      history.add(new Model(List.copyOf(groups), incarnation));
      log.getLogStore(COUNTER_GROUP_ID).saveHardState(new HardState(operation, 0));
      log.runAfterDurable(
          () -> {
            assertThat(operation).isEqualTo(durableOperation + 1);
            durableOperation = operation;
          });
    }

    void verifyRead(int groupId) {
      long firstIndex = random.nextLong(groups.get(groupId).getLastIndex() + 1) + 1;
      long lastIndex = firstIndex + random.nextInt(10);
      boolean wasStored = firstIndex <= groups.get(groupId).getLastIndex();
      int discardCount = discardCounts[groupId];
      log.getLogStore(groupId)
          .readEntries(
              firstIndex,
              lastIndex,
              random.nextInt(2000),
              entries -> {
                GroupModel group = groups.get(groupId);
                if (!entries.isEmpty()) {
                  assertThat(entries.getLast().index()).isLessThanOrEqualTo(lastIndex);
                  assertSameEntries(
                      entries, group.getRange(firstIndex, firstIndex + entries.size()));
                } else if (wasStored
                    && discardCount == discardCounts[groupId]
                    && firstIndex > group.base().index()) {
                  assertThat(firstIndex).isLessThanOrEqualTo(appliedPositions.get(groupId).index());
                  truncatedReadCount++;
                }
              });
    }
  }
}
