// The state of each device and collector, as the collectors report it.

/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Tone} from "./widgets.js" */
import { fetchJson } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { FleetView, formatMilliseconds } from "./fleet.js";
import { formatBytes, formatCount, formatInteger, formatPercent } from "./format.js";
import { createBadge, createTile, renderPagedTable } from "./widgets.js";

/**
 * @typedef {{name: string, state: string, last_frame: number | null, latency: number | null, missing_fraction: number, flagged_fraction: number,
 *   detail: string, collectors: {name: string, state: string}[]}} Device
 * @typedef {{name: string, state: string, last_report: number | null, device_count: number, spool_bytes: number}} Collector
 */

const REFRESH_DELAY_MS = 2000;
/** @type {Record<string, {label: string, tone: Tone}>} The worst first. */
const STATES = {
  silent: { label: "Silent", tone: "critical" },
  invalid: { label: "Invalid", tone: "critical" },
  never_connected: { label: "Never connected", tone: "warning" },
  ok: { label: "OK", tone: "ok" },
};

export const createDevicesView = () => new FleetView("devices", loadDevices);

/** @param {Device} device */
const countFailedCollectors = ({ collectors }) => collectors.filter(({ state }) => state !== "ok").length;

/** @type {(first: Device, second: Device) => number} */
const compareSeverity = (first, second) => Object.keys(STATES).indexOf(first.state) - Object.keys(STATES).indexOf(second.state)
  || countFailedCollectors(second) - countFailedCollectors(first)
  || second.missing_fraction + second.flagged_fraction - first.missing_fraction - first.flagged_fraction;

/** @type {(time: number | null, placeholder: string) => string} */
const formatOptionalTime = (time, placeholder) => (time === null ? placeholder : formatMilliseconds(BigInt(time)));

/**
 * Returns a column that has a value only while frames are decoded. Otherwise the report has zeros and a former latency.
 * @type {(format: (device: Device) => string) => (device: Device) => string}
 */
const createFrameColumn = (format) => (device) =>
  (device.state === "ok" || (device.state === "invalid" && device.flagged_fraction > 0) ? format(device) : "–");

/** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
async function loadDevices({ prefix }, signal) {
  /** @type {{devices: Device[], collectors: Collector[]}} */
  const { devices, collectors } = await fetchJson("devices", { prefix }, signal);
  const byState = Map.groupBy(devices, ({ state }) => state);
  // The cluster stores no times, so after a restart it knows only those of the collectors that have reported again.
  const reportedNames = new Set(collectors.filter((collector) => collector.last_report !== null).map(({ name }) => name));
  updateChildren(getElement("device-tiles"), ...Object.entries(STATES).map(([state, { label, tone }]) => {
    const count = byState.get(state)?.length ?? 0;
    return createTile(label, formatInteger(count), count === 1 ? "device" : "devices", count ? tone : "");
  }));
  renderPagedTable("device-list", devices.sort(compareSeverity), "No collector has reported a device.", {
    "Device": ({ name }) => createElement("span", { className: "cause" }, name),
    "State": ({ state }) => createBadge(STATES[state].label, STATES[state].tone),
    "Cause": ({ detail }) => createElement("span", { className: "cause" }, detail),
    "Last frame (UTC)": (device) => formatOptionalTime(device.last_frame,
      device.state === "never_connected" || device.collectors.every(({ name }) => reportedNames.has(name)) ? "never" : "unknown"),
    "Collectors": (device) => createElement("span", { title: device.collectors.map(({ name, state }) => `${name}: ${state}`).join("\n") },
      `${device.collectors.length - countFailedCollectors(device)} of ${device.collectors.length} OK`),
  }, {
    "Latency": createFrameColumn(({ latency }) => (latency === null ? "–" : `${formatInteger(latency / 1e6)} ms`)),
    "Missing": createFrameColumn((device) => formatPercent(device.missing_fraction)),
    "Flagged": createFrameColumn((device) => formatPercent(device.flagged_fraction)),
  });
  renderPagedTable("collector-list", collectors.sort((a, b) => Number(a.state === "ok") - Number(b.state === "ok")), "No collector has reported.", {
    "Collector": ({ name }) => name,
    "State": ({ state }) => (state === "ok" ? createBadge("OK", "ok") : createBadge("Down", "critical")),
    "Last report (UTC)": (collector) => formatOptionalTime(collector.last_report, "unknown"),
  }, {
    "Devices": (collector) => formatInteger(collector.device_count),
    "Spool": (collector) => formatBytes(collector.spool_bytes),
  });
  return { summary: `${formatCount(devices.length, "device")} of ${formatCount(collectors.length, "collector")}`, liveDelayMs: REFRESH_DELAY_MS };
}
