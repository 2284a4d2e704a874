package io.intervalkv.simulation.network;

import io.intervalkv.protocol.cluster.RequestOrigin;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.Encodable;
import io.intervalkv.protocol.codec.FormatRange;
import io.intervalkv.protocol.message.Reply;
import io.intervalkv.protocol.message.ReplyFrame;
import io.intervalkv.protocol.message.RequestFrame;
import io.intervalkv.simulation.runtime.Machine;
import io.intervalkv.simulation.runtime.PacedWrites;
import io.intervalkv.simulation.runtime.Scheduler;
import io.intervalkv.simulation.runtime.SimulatedEventLoop;
import io.intervalkv.transport.Connection;
import io.intervalkv.transport.ConnectionListener;
import io.intervalkv.transport.Handshake;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Like TCP, it delivers its packets in order. */
final class SimulatedConnection implements Connection {
  /** Bytes in flight up to this size count as accepted by the socket. */
  private static final long SOCKET_BUFFER_BYTES = 64 * 1024;

  private record CloseNotice(String reason, boolean isRefused) {}

  /** The frames that were sent at one instant, possibly followed by a close. */
  private static final class Packet {
    final long sendNanos;
    final List<Frame> frames = new ArrayList<>(2);
    long sizeBytes;
    @Nullable CloseNotice closeNotice;

    Packet(long sendNanos) {
      this.sendNanos = sendNanos;
    }
  }

  private final SimulatedNetwork network;
  private final SimulatedEventLoop loop;
  private final Scheduler scheduler;
  private final Handshake.Purpose purpose;
  private final boolean isInitiator;
  private final long sessionId;
  private final List<Runnable> sendsBeforeHandshake = new ArrayList<>();
  private final ArrayDeque<Packet> packetsInFlight = new ArrayDeque<>();
  private final Map<Long, RequestFrame> sentRequests = new HashMap<>();
  private @Nullable SimulatedConnection peer;
  private @Nullable ConnectionListener listener;
  private final @Nullable PacedWrites pacedWrites;
  private int formatVersion = FormatRange.NO_VERSION;
  private int pendingRequestCount;
  private long inFlightBytes;
  private long progressNanos;
  private boolean isClosed;

  SimulatedConnection(
      SimulatedNetwork network,
      SimulatedEventLoop loop,
      Handshake.Purpose purpose,
      boolean isInitiator) {
    this.network = network;
    this.loop = loop;
    this.scheduler = loop.getProcess().getMachine().getScheduler();
    this.purpose = purpose;
    this.pacedWrites = loop.findPacedWrites();
    this.isInitiator = isInitiator;
    this.sessionId = network.allocateSessionId();
    network.getOpenConnections().add(this);
  }

  @Override
  public void send(Encodable message) {
    if (isClosed || !loop.getProcess().isRunning()) {
      return;
    }
    if (peer == null) {
      FormatRange.Encodings encodings = getFormats().encodeInAllVersions(message);
      sendsBeforeHandshake.add(() -> transmitBytes(encodings.getBytes(formatVersion), message));
      return;
    }
    byte[] bytes = message.encodeToBytes(formatVersion);
    if (pacedWrites != null) {
      pacedWrites.addWrite(
          () -> {
            if (!isClosed) {
              transmitBytes(bytes, message);
            }
          });
    } else {
      transmitBytes(bytes, message);
    }
  }

  @Override
  public RequestOrigin getOrigin() {
    return RequestOrigin.createUnauthenticated(sessionId);
  }

  @Override
  public long getQueuedBytes() {
    return Math.max(0, inFlightBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public long getProgressNanos() {
    return progressNanos;
  }

  /** Records on both sides that a part of a frame has arrived. */
  void recordProgress() {
    progressNanos = loop.getMonotonicNanos();
    getPeer().progressNanos = getPeer().loop.getMonotonicNanos();
  }

  @Override
  public void close() {
    closeWithReason("closed by the other side", false);
  }

  @Nullable ConnectionListener findListener() {
    return listener;
  }

  void setListener(ConnectionListener listener) {
    this.listener = listener;
  }

  SimulatedEventLoop getLoop() {
    return loop;
  }

  Machine getMachine() {
    return loop.getProcess().getMachine();
  }

  boolean isClosed() {
    return isClosed;
  }

  private FormatRange getFormats() {
    return loop.getProcess().getRelease().formats();
  }

  void connectTo(SimulatedConnection accepted) {
    formatVersion = getFormats().negotiateVersion(accepted.getFormats());
    accepted.formatVersion = formatVersion;
    peer = accepted;
    accepted.peer = this;
    for (Runnable send : sendsBeforeHandshake) {
      if (!isClosed) {
        send.run();
      }
    }
    sendsBeforeHandshake.clear();
  }

  @Override
  public void closeWithReason(String reason, boolean isRefused) {
    if (pacedWrites != null) {
      pacedWrites.flushWrites();
    }
    if (!isClosed && peer != null && getMachine().isPowered()) {
      getCurrentPacket().closeNotice = new CloseNotice(reason, isRefused);
    }
    markClosed();
  }

  /** Reports a close to the local listener, after the frames that have already arrived. */
  void failConnection(String reason, boolean isRefused) {
    loop.handleInput(
        () -> {
          if (!isClosed) {
            markClosed();
            scheduler.getTrace().printLine(() -> "close " + this + " " + purpose + ": " + reason);
            Objects.requireNonNull(listener).handleClose(reason, isRefused);
          }
        });
  }

  void reset() {
    failConnection("connection reset", false);
    if (peer != null) {
      peer.failConnection("connection reset", false);
    }
  }

  void enqueueFrame(Frame frame) {
    Packet packet = getCurrentPacket();
    packet.frames.add(frame);
    packet.sizeBytes += frame.bytes().length;
    inFlightBytes += frame.bytes().length;
  }

  private void addPendingRequests(int requestCount) {
    if (pacedWrites != null) {
      int change = Math.max(requestCount, -pendingRequestCount);
      pendingRequestCount += change;
      pacedWrites.addPendingRequests(change);
    }
  }

  private void markClosed() {
    addPendingRequests(-pendingRequestCount);
    isClosed = true;
    network.getOpenConnections().remove(this);
  }

  private SimulatedConnection getPeer() {
    return Objects.requireNonNull(peer);
  }

  private void transmitBytes(byte[] bytes, Encodable message) {
    RequestFrame request = null;
    Reply reply = null;
    if (purpose == Handshake.Purpose.REQUESTS && isInitiator) {
      request = RequestFrame.decode(new BinaryReader(bytes, formatVersion));
      sentRequests.put(request.requestId(), request);
      addPendingRequests(request.requestId() == 0 ? 0 : 1);
    } else if (purpose == Handshake.Purpose.REQUESTS) {
      ReplyFrame replyFrame = ReplyFrame.decode(new BinaryReader(bytes, formatVersion));
      request = getPeer().sentRequests.get(replyFrame.requestId());
      reply = replyFrame.reply();
    }
    network.transmitFrame(
        new Frame(getMachine(), getPeer().getMachine(), purpose, bytes, request, reply, message),
        this);
  }

  private Packet getCurrentPacket() {
    Packet packet = packetsInFlight.peekLast();
    if (packet == null || packet.sendNanos != scheduler.getNowNanos()) {
      packet = new Packet(scheduler.getNowNanos());
      packetsInFlight.add(packet);
      if (packetsInFlight.size() == 1) {
        scheduleDelivery();
      }
    }
    return packet;
  }

  private void scheduleDelivery() {
    long arrivalNanos =
        packetsInFlight.element().sendNanos
            + network.drawLatencyNanos(getMachine(), getPeer().getMachine());
    long transferNanos =
        purpose == Handshake.Purpose.REPLICATION
            ? packetsInFlight.element().sizeBytes * getMachine().getReplicationNanosPerByte()
            : 0;
    scheduler.schedule(
        Math.max(0, arrivalNanos - scheduler.getNowNanos()) + transferNanos, this::deliverPacket);
  }

  private void deliverPacket() {
    SimulatedConnection receiver = getPeer();
    Partition partition = network.findPartition(getMachine(), receiver.getMachine());
    boolean isBlocked = partition != null || !receiver.getMachine().isPowered();
    boolean isLost =
        partition != null && partition.isLossy() && packetsInFlight.element().closeNotice == null;
    // Only a sender that still exists can retransmit.
    if (isBlocked && !isLost && getMachine().isPowered() && !(isClosed && receiver.isClosed)) {
      scheduler.schedule(network.drawRetransmitDelayNanos(), this::deliverPacket);
      return;
    }
    Packet packet = packetsInFlight.remove();
    inFlightBytes -= packet.sizeBytes;
    if (!packetsInFlight.isEmpty()) {
      scheduleDelivery();
    }
    if (isBlocked) {
      return;
    }
    if (receiver.isClosed) {
      if (receiver.packetsInFlight.isEmpty()) {
        failConnection("connection reset", false);
      }
      return;
    }
    receiver.loop.handleInput(
        () -> {
          receiver.loop.chargeFrames(packet.frames.size());
          receiver.receiveFrames(packet.frames);
        });
    if (packet.closeNotice != null) {
      receiver.failConnection(packet.closeNotice.reason, packet.closeNotice.isRefused);
    }
  }

  /** No fault corrupts bytes, so a {@code MalformedDataException} is a bug and fails the run. */
  private void receiveFrames(List<Frame> frames) {
    addPendingRequests(-frames.size());
    for (Frame frame : frames) {
      if (!isClosed) {
        scheduler.getTrace().printLine(() -> "receive " + peer + " " + frame);
        Objects.requireNonNull(listener)
            .handleFrame(new BinaryReader(frame.bytes(), formatVersion));
      }
    }
  }

  @Override
  public String toString() {
    return loop + "->" + (peer == null ? "?" : peer.loop);
  }
}
