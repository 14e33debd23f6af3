import type { Agent } from "sowatch-agent";
import { convertError } from "./errors.js";
import type { Grant } from "./grant.js";
import { startTimer } from "./timers.js";

/** Calls the agent while the grant holds, and polls it after each call and when it asks. */
export class AgentDriver {
  private agent: Agent | undefined;
  private isPollQueued = false;
  private timer: { dueMs: number; cancel: () => void } | undefined;

  constructor(
    private readonly grant: Grant,
    private readonly lifetime: AbortController,
  ) {}

  start(agent: Agent): void {
    this.agent = agent;
    this.requestPoll();
  }

  /** Returns undefined once the session has ended. The agent's own callbacks must not call it. */
  callAgent<T>(call: (agent: Agent) => T): T | undefined {
    this.requestPoll();
    return this.queryAgent(call);
  }

  /** As `callAgent`, for a call that changes nothing. An exception ends the session. */
  queryAgent<T>(call: (agent: Agent) => T): T | undefined {
    try {
      return this.agent && this.grant.checkValidity() ? call(this.agent) : undefined;
    } catch (error) {
      this.agent = undefined;
      this.lifetime.abort(convertError(error));
      console.error("Sowatch has stopped after an internal error", error);
      return undefined;
    }
  }

  requestPoll(): void {
    if (!this.isPollQueued) {
      this.isPollQueued = true;
      queueMicrotask(() => {
        this.isPollQueued = false;
        this.pollAgent();
      });
    }
  }

  /** Tells the trackers at once, since a closing page runs no further task. */
  leave(): void {
    const { agent } = this;
    this.agent = undefined;
    this.timer?.cancel();
    agent?.leave();
  }

  private pollAgent(): void {
    const delayMs = this.queryAgent((agent) => agent.poll());
    const dueMs = performance.now() + (delayMs ?? Infinity);
    if (delayMs !== undefined && dueMs < (this.timer?.dueMs ?? Infinity) - 1) {
      this.timer?.cancel();
      const onDue = () => {
        this.timer = undefined;
        this.pollAgent();
      };
      this.timer = { dueMs, cancel: startTimer(onDue, delayMs) };
    }
  }
}
