// The frame of the page: tabs, the health indicator and the token dialog.

import { ApiError, describeError, fetchJson, getToken, setToken } from "./api.js";
import { describeHealth, renderCluster, renderUnknownState } from "./cluster.js";
import { createDevicesView } from "./devices.js";
import { getDialog, getElement, getInput, setMessage } from "./dom.js";
import { createEventsView } from "./events.js";
import { Explorer } from "./explorer.js";
import { createFrequencyView } from "./frequency.js";
import { createQualityView } from "./quality.js";

const CLUSTER_VIEW_POLL_MS = 500;
const BACKGROUND_POLL_MS = 1000;
// A node waits up to 1 s for unreachable servers. With the poll interval, this stays below 2 s.
const LATE_REPLY_MS = 1200;
const STATUS_TIMEOUT_MS = 10_000;

/** @type {Record<string, {openLocation(): unknown, cancelRequests(): void} | undefined>} By the ID of its element, which starts the URL's fragment. */
const views = {
  explorer: new Explorer(), events: createEventsView(), frequency: createFrequencyView(), quality: createQualityView(), devices: createDevicesView(), cluster: undefined,
};
const tokenDialog = getDialog("token-dialog");
let pollTimer = 0;
let isPolling = false;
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

async function pollStatus() {
  clearTimeout(pollTimer);
  if (isPolling || document.hidden) return;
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
    if (error instanceof ApiError && ["unauthorized", "forbidden"].includes(error.code)) {
      setHealth("Token needed", "warning");
      setMessage("token-error", getToken() && describeError(error));
      tokenDialog.showModal();
      return;
    }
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

getElement("token-button").onclick = () => tokenDialog.showModal();
tokenDialog.onclose = () => {
  if (tokenDialog.returnValue !== "save") return;
  setToken(getInput("token").value.trim());
  location.reload(); // The URL holds the state, and no data of the previous token remains.
};
document.addEventListener("visibilitychange", pollStatus);
window.addEventListener("hashchange", showLocation);
showLocation();
