// The plot of the fleet's frequency: the median of the sensors, and the band of their extremes.

/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Interval} from "./time.js" */
/** @import {Trace, Values} from "./trace.js" */
import { fetchJson } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, resolveSelection } from "./fleet.js";
import { formatCount, formatValue } from "./format.js";
import { Panel } from "./panel.js";
import { formatDuration, formatTime, getSpan, roundDown, selectFraction } from "./time.js";
import { summarizeTrace } from "./trace.js";
import { createTile } from "./widgets.js";

const LIVE_DELAY_MS = 1000;
const GESTURE_DELAY_MS = 200;
const MAX_WINDOW_COUNT = 600;
// The limit for the windows of all streams together. The server holds a mean for each.
const MAX_TOTAL_WINDOW_COUNT = 4_000_000;
const LINE = { stream: { id: "fleet", name: "Median of the sensors, and the band of all their samples" }, color: "#2f6fed" };

export function createFrequencyView() {
  /** @type {Panel | undefined} */
  let panel;
  let [panelUnit, gestureTimer] = ["", 0];
  /** @type {Interval} */
  let view;
  /** @type {Map<string, Trace>} */
  const traces = new Map();

  /** @type {import("./gestures.js").SelectHandler} */
  const zoom = (from, to) => {
    fleetView.cancelRequests();
    view = selectFraction(view, from, to);
    panel?.draw(view, traces);
    clearTimeout(gestureTimer);
    gestureTimer = setTimeout(() => getElement("frequency").hidden || fleetView.submitForm({ start: formatTime(view.start), end: formatTime(view.end) }), GESTURE_DELAY_MS);
  };

  /** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
  const load = async (fields, signal) => {
    const { selection, streamCount, unit, interval } = await resolveSelection(fields, signal);
    const { trace, warnings } = await fetchAggregateTrace(selection, streamCount, interval, signal);
    if (!panel || unit !== panelUnit) {
      panel?.destroy();
      [panel, panelUnit] = [new Panel(getElement("frequency-plot"), unit, [LINE], zoom), unit];
    }
    view = trace.view;
    panel.draw(view, traces.set(LINE.stream.id, trace));
    getElement("frequency-tiles").replaceChildren(createTiles(trace, unit));
    return {
      summary: `${formatCount(streamCount, "stream")} ${describeInterval(view)}, in windows of ${formatDuration(trace.width)}`,
      warnings, liveDelayMs: /^now/i.test(fields.end) ? LIVE_DELAY_MS : undefined,
    };
  };
  const fleetView = new FleetView("frequency", load);
  return fleetView;
}

/**
 * Widens interval to aligned windows whose width is a power of two, which the server answers from summaries.
 * @param {import("./api.js").Parameters} selection
 * @param {number} streamCount
 * @param {Interval} interval
 * @param {AbortSignal} signal
 * @returns {Promise<{trace: Trace, warnings: string[]}>}
 */
async function fetchAggregateTrace(selection, streamCount, interval, signal) {
  const windowCount = Math.min(MAX_WINDOW_COUNT, Math.ceil(MAX_TOTAL_WINDOW_COUNT / streamCount));
  const width = 1n << BigInt((getSpan(interval) / BigInt(windowCount)).toString(2).length);
  const view = { start: roundDown(interval.start, width), end: -roundDown(-interval.end, width) };
  /** @type {{times: string[], count: number[], min: Values, median: Values, max: Values, warningMessages: string[]}} */
  const reply = await fetchJson("aggregate", { ...selection, ...view, width }, signal);
  const samples = reply.times.map((time, index) => ({
    start: BigInt(time), end: BigInt(time) + width, count: reply.count[index], flaggedCount: 0,
    minimum: Number(reply.min[index]), mean: Number(reply.median[index]), maximum: Number(reply.max[index]),
  }));
  // Windows that are narrower than the sample period have empty ones between them.
  const distances = samples.slice(1).map(({ start }, index) => Number(start - samples[index].start)).sort((a, b) => a - b);
  const maxDistance = 1.5 * (distances[distances.length >> 1] ?? 0);
  return { trace: { view, width, samples, maxDistance, lineName: "median" }, warnings: reply.warningMessages };
}

/** @type {(trace: Trace, unit: string) => HTMLElement} */
function createTiles(trace, unit) {
  const last = trace.samples.at(-1);
  if (!last) return createElement("p", { className: "alert neutral" }, "No stream has a valid sample in this interval.");
  const { minimum, maximum } = summarizeTrace(trace, trace.view);
  /** @type {(title: string, value: number, sample: typeof last | undefined) => HTMLElement} */
  const createValueTile = (title, value, sample) => createTile(title, `${formatValue(value, 6)} ${unit}`, `In the window at ${formatMilliseconds((sample ?? last).start)}`);
  return createElement("div", { className: "tiles" },
    createValueTile("Latest median", last.mean, last),
    createValueTile("Latest spread", Number((last.maximum - last.minimum).toPrecision(3)), last),
    createValueTile("Lowest sample", minimum, trace.samples.find((sample) => sample.minimum === minimum)),
    createValueTile("Highest sample", maximum, trace.samples.find((sample) => sample.maximum === maximum)));
}
