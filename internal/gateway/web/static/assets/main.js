// The frame of the page: tabs and the health indicator.

import { ApiError, describeError, fetchJson, getToken } from "./api.js";
import { describeHealth, renderCluster, renderUnknownState } from "./cluster.js";
import { createDevicesView } from "./devices.js";
import { getElement, setMessage } from "./dom.js";
import { createEventsView } from "./events.js";
import { Explorer } from "./explorer.js";
import { createFrequencyView } from "./frequency.js";
import { createQualityView } from "./quality.js";
import { completeSignIn, showTokenDialog } from "./signin.js";

const CLUSTER_VIEW_POLL_MS = 500;
const BACKGROUND_POLL_MS = 1000;
// A node waits up to 1 s for unreachable servers. With the poll interval, this stays below 2 s.
const LATE_REPLY_MS = 1200;
const STATUS_TIMEOUT_MS = 10_000;
const TOKEN_POLL_MS = 10_000;

await completeSignIn();

/** @type {Record<string, {openLocation(): unknown, cancelRequests(): void} | undefined>} By the ID of its element, which starts the URL's fragment. */
const views = {
  explorer: new Explorer(), events: createEventsView(), frequency: createFrequencyView(), quality: createQualityView(), devices: createDevicesView(), cluster: undefined,
};
let pollTimer = 0;
let isPolling = false;
let isStatusForbidden = false;
// The times of the last status, and of the last one that was not stale.
let lastReplyMs = NaN;
let lastCurrentMs = NaN;

/** @type {(text: string, tone: string) => void} */
const setHealth = (text, tone) => void Object.assign(getElement("health"), { textContent: text, className: `badge ${tone}` });

/** @type {(event: string, timeMs: number) => string} */
const describeAge = (event, timeMs) =>
  (Number.isNaN(timeMs) ? `No ${event} yet` : `Last ${event} ${Math.round((performance.now() - timeMs) / 1000)} s ago`);

const describeCurrentAge = () => describeAge("reply of the config store", lastCurrentMs);

function showUnknownState() {
  setHealth("Unknown", "critical");
  const isLastStale = !Object.is(lastReplyMs, lastCurrentMs);
  renderUnknownState(isLastStale ? describeCurrentAge() : describeAge("reply", lastReplyMs));
}

/** @type {(error: unknown, ...codes: string[]) => boolean} */
const hasCode = (error, ...codes) => error instanceof ApiError && codes.includes(error.code);

/** @param {unknown} error */
function askForToken(error) {
  setHealth("Token needed", "warning");
  showTokenDialog(getToken() && describeError(error));
}

/** Replaces pollStatus for a token with prefixes, which can read streams, but not the status. */
async function pollToken() {
  const error = await fetchJson("streams", { limit: 1 }).then(() => undefined, (error) => error);
  if (hasCode(error, "unauthorized", "forbidden")) return askForToken(error);
  getElement("health").hidden = getElement("cluster-tab").hidden = true;
  if (!getElement("cluster").hidden) location.hash = "#explorer";
  setTimeout(pollToken, TOKEN_POLL_MS);
}

async function pollStatus() {
  clearTimeout(pollTimer);
  if (isPolling || isStatusForbidden || document.hidden) return;
  isPolling = true;
  const lateTimer = setInterval(showUnknownState, LATE_REPLY_MS);
  try {
    const status = await fetchJson("status", {}, AbortSignal.timeout(STATUS_TIMEOUT_MS));
    lastReplyMs = performance.now();
    if (!status.stale) lastCurrentMs = lastReplyMs;
    setHealth(...describeHealth(status));
    setMessage("cluster-error", "");
    renderCluster(status, describeCurrentAge());
  } catch (error) {
    setMessage("cluster-error", describeError(error));
    if (hasCode(error, "unauthorized")) return askForToken(error);
    isStatusForbidden = hasCode(error, "forbidden");
    if (isStatusForbidden) return void pollToken();
    showUnknownState();
  } finally {
    clearInterval(lateTimer);
    isPolling = false;
  }
  pollTimer = setTimeout(pollStatus, getElement("cluster").hidden ? BACKGROUND_POLL_MS : CLUSTER_VIEW_POLL_MS);
}

function showLocation() {
  const current = Object.keys(views).find((id) => location.hash.split("?")[0] === `#${id}`) ?? "explorer";
  for (const [id, view] of Object.entries(views)) {
    getElement(id).hidden = id !== current;
    getElement(`${id}-tab`).ariaCurrent = String(id === current);
    view?.cancelRequests();
  }
  views[current]?.openLocation();
  pollStatus();
}

document.addEventListener("visibilitychange", pollStatus);
window.addEventListener("hashchange", showLocation);
showLocation();
