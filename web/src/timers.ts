const WORKER_SCRIPT =
  "onmessage = ({data}) => setTimeout(() => postMessage(data.id), data.delayMs)";

const callbacksById = new Map<number, () => void>();
let latestId = 0;
let worker: Worker | null | undefined;

/**
 * Calls `callback` after `delayMs`, and returns a function that cancels that. A hidden page's own
 * timers may run a minute late, so a worker's timer runs beside each.
 */
export function startTimer(callback: () => void, delayMs: number): () => void {
  const id = ++latestId;
  const pageTimer = setTimeout(fireTimer, delayMs, id);
  callbacksById.set(id, callback);
  worker = worker === undefined ? startWorker() : worker;
  worker?.postMessage({ id, delayMs });
  return () => {
    clearTimeout(pageTimer);
    callbacksById.delete(id);
  };
}

export function sleep(delayMs: number): Promise<void> {
  return new Promise((resolve) => startTimer(resolve, delayMs));
}

/** Resolves to undefined if `promise` has not settled within `timeoutMs`. */
export function limitWait<T>(promise: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const cancelTimer = startTimer(() => resolve(undefined), timeoutMs);
    promise.then(resolve, reject).finally(cancelTimer);
  });
}

/** Runs `listener` when `signal` aborts, or now if it has. Returns a function that removes it. */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  if (signal.aborted) {
    listener();
  }
  signal.addEventListener("abort", listener);
  return () => signal.removeEventListener("abort", listener);
}

function fireTimer(id: number): void {
  const callback = callbacksById.get(id);
  callbacksById.delete(id);
  callback?.();
}

/** Returns null if the page's Content Security Policy forbids the worker. */
function startWorker(): Worker | null {
  try {
    const script = new Blob([WORKER_SCRIPT], { type: "text/javascript" });
    const started = new Worker(URL.createObjectURL(script));
    started.onmessage = (event: MessageEvent<number>) => fireTimer(event.data);
    return started;
  } catch {
    return null;
  }
}
