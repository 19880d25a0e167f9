// Requests of the live pages, and the notice that their data is stale.

const requestTimeoutMs = 5000;

/** An error that the server reported. After any other error, the request's effect is unknown. */
class ReplyError extends Error {
  /**
   * @param {string} message
   * @param {number} status
   * @param {boolean} isFromKnownProcess whether the controller's process of the previous reply has sent it
   */
  constructor(message, status, isFromKnownProcess) {
    super(message);
    this.status = status;
    this.isFromKnownProcess = isFromKnownProcess;
  }
}

/**
 * Returns the cause of a failed request, without the browser's own wording.
 * @param {unknown} failure
 */
function describeFailure(failure) {
  const error = /** @type {Error} */ (failure);
  if (error.name === "TimeoutError") {
    return "the server has not answered in time";
  }
  return error instanceof TypeError && /fetch|network|load failed/i.test(error.message) ? "the connection to the server has failed" : error.message;
}

/** @type {string | null} The last value of the reply header Gridpact-Instance. */
let lastInstance = null;

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function requestJSON(path, options = {}, timeoutMs = requestTimeoutMs) {
  // A relative URL would inherit any credentials in the page's address, which fetch rejects.
  const url = new URL(path, location.origin + location.pathname);
  const previousInstance = lastInstance;
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  const instance = response.headers.get("Gridpact-Instance");
  lastInstance = instance ?? lastInstance;
  const body = await response.json().catch((error) => {
    throw error instanceof SyntaxError ? new Error(`HTTP status ${response.status} without a JSON body`) : error;
  });
  if (!response.ok) {
    throw new ReplyError(body.error ?? `HTTP status ${response.status}`, response.status, instance !== null && instance === previousInstance);
  }
  return body;
}

/**
 * Restricts a write to the process of the previous reply, so that a refusal by that process covers each copy that a proxy sends.
 * If another process answers, it resends the write without the restriction.
 * @param {string} path
 * @param {RequestInit & {headers: Record<string, string>}} options with the header Gridpact-Request-Id
 * @param {number} timeoutMs
 */
async function sendWrite(path, options, timeoutMs) {
  try {
    return await requestJSON(path, { ...options, headers: { ...options.headers, "Gridpact-Instance": lastInstance ?? "" } }, timeoutMs);
  } catch (error) {
    if (!(error instanceof ReplyError) || error.status !== 412) {
      throw error;
    }
  }
  return requestJSON(path, options, timeoutMs).catch((error) => {
    throw error instanceof ReplyError ? new ReplyError(error.message, error.status, false) : error;
  });
}

/**
 * @typedef {object} PolledPage
 * @property {() => string} getSnapshotPath
 * @property {(snapshot: any) => void} renderSnapshot
 * @property {() => void} [renderStaleState]
 */

/** Polls for snapshots while the document is visible. The page needs the elements connection, stale-notice and stale-reason. */
class Poller {
  /**
   * @param {PolledPage} page
   * @param {number} intervalMs
   * @param {number} staleTimeoutMs Data counts as stale this long after the start of the request that returned it.
   */
  constructor(page, intervalMs, staleTimeoutMs) {
    this.page = page;
    this.intervalMs = intervalMs;
    this.staleTimeoutMs = staleTimeoutMs;
    this.updatedAtMs = 0;
    this.staleTimer = 0;
    this.pollTimer = 0;
    this.isPolling = false;
  }

  /** @param {string} reason Why the data is stale, or "" if it is current. */
  setStaleReason(reason) {
    const isStale = reason !== "";
    document.body.classList.toggle("stale", isStale);
    getElement("stale-notice").hidden = !isStale;
    Object.assign(getElement("connection"), { className: isStale ? "alarm" : "good", textContent: isStale ? "Not updating" : "Connected" });
    if (isStale) {
      const age = this.updatedAtMs === 0 ? "" : `This page shows the state of ${formatTimeOfDay(this.updatedAtMs)} UTC. `;
      setText(getElement("stale-reason"), `${age}Cause: ${reason}.`);
      this.page.renderStaleState?.();
    }
  }

  /** Requests a snapshot now, unless a request is pending, and then at each interval. */
  async pollSnapshot() {
    if (this.isPolling) {
      return;
    }
    this.isPolling = true;
    clearTimeout(this.pollTimer);
    const startMs = performance.now(), path = this.page.getSnapshotPath();
    /** @param {number} durationMs */
    const getRemainingMs = (durationMs) => startMs + durationMs - performance.now();
    try {
      if (!document.hidden || this.updatedAtMs === 0) {
        const snapshot = await requestJSON(path);
        this.updatedAtMs = Date.now() + getRemainingMs(0);
        this.page.renderSnapshot(snapshot);
        this.setStaleReason(getRemainingMs(this.staleTimeoutMs) > 0 ? "" : "the server answers slowly");
        clearTimeout(this.staleTimer);
        this.staleTimer = setTimeout(() => this.setStaleReason("no timely answer from the server"), getRemainingMs(this.staleTimeoutMs));
      }
    } catch (error) {
      clearTimeout(this.staleTimer);
      this.setStaleReason(error instanceof ReplyError ? error.message : `no answer from the server (${describeFailure(error)})`);
    }
    this.isPolling = false;
    this.pollTimer = setTimeout(() => this.pollSnapshot(), path === this.page.getSnapshotPath() ? getRemainingMs(this.intervalMs) : 0);
  }
}
