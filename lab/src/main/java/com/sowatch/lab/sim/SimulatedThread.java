package com.sowatch.lab.sim;

import com.sowatch.core.Sender;
import com.sowatch.core.runtime.ClientTransport;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.core.runtime.ReceivedDatagram;
import com.sowatch.core.runtime.RuntimeObserver;
import com.sowatch.core.runtime.Scheduler;
import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.lab.network.HostClock;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * The event loop and the socket under one production {@link ShardRuntime}. Work advances the
 * thread's own time, and nothing else runs on it until the simulation has reached that time.
 */
final class SimulatedThread implements Scheduler, ClientTransport<SimulatedThread.Request> {
  /** What a receive buffer of 16 MB holds. */
  private static final int RECEIVE_BUFFER_COUNT = 10_000;

  /** The cost of a refusal relative to an acknowledged exchange. See journal/simulator.md. */
  private static final double REFUSAL_COST = 0.7;

  /** Sealing and sending a datagram, taken as half of a refusal. */
  private static final double MESSAGE_COST = REFUSAL_COST / 2;

  /** A datagram that has been read. */
  record Request(Datagram.Inbound datagram, long receivedMs) implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return datagram.sender().peerId();
    }

    @Override
    public boolean claimsServerRole() {
      return datagram.sender().getRole() == Role.SERVER;
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  final ShardRuntime<Request> runtime;
  private final TrackerNode node;
  private final HostClock clock;
  private final int generation;
  private final Queue<Datagram.Inbound> receiveBuffer = new ArrayDeque<>();
  private final Queue<Runnable> dueTasks = new ArrayDeque<>();
  private double busyUntilMs;
  private boolean isReading = true;
  private boolean isLoopScheduled;

  SimulatedThread(TrackerNode node, NodeContext context, HostClock clock, RandomGenerator random) {
    this.node = node;
    this.clock = clock;
    generation = node.generation;
    runtime =
        new ShardRuntime<>(context, this, this, Integer.MAX_VALUE, RuntimeObserver.NONE, random);
  }

  boolean isProcessAlive() {
    return node.isRunning && node.generation == generation;
  }

  /** Returns the run time that the thread has reached. */
  long getRunTimeMs() {
    return Math.max(node.wheel.getNowMs(), (long) busyUntilMs);
  }

  /** Returns false if the receive buffer is full. */
  boolean receiveDatagram(Datagram.Inbound datagram) {
    if (receiveBuffer.size() == RECEIVE_BUFFER_COUNT) {
      return false;
    }
    receiveBuffer.add(datagram);
    scheduleLoop();
    return true;
  }

  /** Runs {@code task} once the thread is free, in the order of these calls. */
  void execute(Runnable task) {
    dueTasks.add(task);
    scheduleLoop();
  }

  long toLocalTime(long runTimeMs) {
    return clock.toLocalTime(runTimeMs);
  }

  @Override
  public long readMs() {
    return clock.toLocalTime(getRunTimeMs());
  }

  @Override
  public void scheduleTask(Runnable task, long delayMs) {
    node.wheel.schedule(getRunTimeMs() + delayMs, _ -> execute(task));
  }

  @Override
  public void openDatagram(Request request) {
    chargeCpu(REFUSAL_COST);
    runtime.handleExchange(request.datagram().sender(), request.datagram().exchange());
  }

  @Override
  public void sendReply(Sender recipient, Reply reply) {
    if (reply.acknowledgement() != null) {
      chargeCpu(1 - REFUSAL_COST);
    }
    node.sendReply(recipient.getPeerId(), reply, getRunTimeMs());
  }

  @Override
  public void sendNotice(Sender recipient, Notice notice) {
    chargeCpu(MESSAGE_COST);
    node.sendMessage(recipient, notice, TrackerNode.getEndpoint(node.index), getRunTimeMs());
  }

  void forwardSignal(Datagram.InboundSignal datagram) {
    execute(() -> {
      chargeCpu(REFUSAL_COST);
      runtime.forwardSignal(datagram.senderId(), datagram.signal());
    });
  }

  /** Accounts for a probe that {@code answerCount} reflections answer. */
  void chargeProbe(int answerCount) {
    chargeCpu(REFUSAL_COST + (answerCount - 1) * MESSAGE_COST);
  }

  @Override
  public void setReading(boolean newIsReading) {
    isReading = newIsReading;
    scheduleLoop();
  }

  private void chargeCpu(double exchangeCount) {
    long nowMs = node.wheel.getNowMs();
    double costMs = exchangeCount * node.limits.getExchangeCostMs(nowMs);
    busyUntilMs =
        Math.max(
            Math.max(busyUntilMs, (double) nowMs) + costMs, node.cpu.chargeWork(costMs, nowMs));
  }

  private void scheduleLoop() {
    boolean hasWork = !dueTasks.isEmpty() || (isReading && !receiveBuffer.isEmpty());
    if (hasWork && !isLoopScheduled && isProcessAlive()) {
      isLoopScheduled = true;
      node.wheel.schedule(Math.max(getRunTimeMs(), node.getPauseEndMs()), this::runLoop);
    }
  }

  /** Like one turn of a serving thread: a read, then the tasks that were due. */
  private void runLoop(long nowMs) {
    if (isProcessAlive() && node.isActive(nowMs)) {
      if (isReading && !receiveBuffer.isEmpty()) {
        long receivedMs = readMs();
        int readCount = Math.min(receiveBuffer.size(), ShardRuntime.MAX_READ_COUNT);
        for (int i = 0; i < readCount; i++) {
          runtime.addDatagram(new Request(receiveBuffer.remove(), receivedMs));
        }
        runtime.finishRead(receiveBuffer.isEmpty());
      }
      for (int count = dueTasks.size(); count > 0; count--) {
        dueTasks.remove().run();
      }
    }
    isLoopScheduled = false;
    scheduleLoop();
  }
}
