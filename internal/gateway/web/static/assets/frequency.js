// The plot of the fleet's frequency: the median of the sensors, and the band of their extremes.

/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Interval} from "./time.js" */
/** @import {Trace} from "./trace.js" */
/** @import {FleetWindow} from "./aggregate.js" */
import { fetchMedians } from "./aggregate.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, resolveSelection } from "./fleet.js";
import { formatCount, formatInteger, formatValue } from "./format.js";
import { Panel } from "./panel.js";
import { formatDuration, formatTime, selectFraction } from "./time.js";
import { estimatePeriod, summarizeTrace } from "./trace.js";
import { createTile } from "./widgets.js";

const LIVE_DELAY_MS = 1000;
const GESTURE_DELAY_MS = 200;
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
    const { selection, streamCount, unit, interval, isLive, selectionWarnings } = await resolveSelection(fields, signal);
    const { windows, width, warnings, activeCount, latest } = await fetchMedians({ selection, signal }, streamCount, interval);
    // Windows that are narrower than the sample period have empty ones between them.
    const maxDistance = 1.5 * Math.max(Number(width), estimatePeriod(windows.map(({ start }) => start)).period);
    const trace = { view: interval, width, samples: windows, maxDistance, lineName: "median" };
    if (activeCount > 0 && activeCount < streamCount) {
      warnings.push(`Only ${formatInteger(activeCount)} of ${formatCount(streamCount, "stream")} had a valid sample in this interval.`);
    }
    if (windows.some(({ missingCount }) => missingCount)) warnings.push("The shaded windows have no median, because at most half of the streams have a valid sample in them.");
    if (!panel || unit !== panelUnit) {
      panel?.destroy();
      [panel, panelUnit] = [new Panel(getElement("frequency-plot"), unit, [LINE], zoom), unit];
    }
    view = trace.view;
    panel.draw(view, traces.set(LINE.stream.id, trace));
    updateChildren(getElement("frequency-tiles"), createTiles(trace, latest, unit));
    return {
      summary: `${formatCount(streamCount, "stream")} ${describeInterval(view)}, in windows of ${formatDuration(trace.width)}`,
      warnings: [...selectionWarnings, ...warnings], liveDelayMs: isLive ? LIVE_DELAY_MS : undefined,
    };
  };
  const fleetView = new FleetView("frequency", load);
  return fleetView;
}

/** @type {(trace: Trace, latest: FleetWindow | undefined, unit: string) => HTMLElement} */
function createTiles(trace, latest, unit) {
  if (trace.samples.length === 0) return createElement("p", { className: "alert neutral" }, "No stream has a valid sample in this interval.");
  const { minimum, maximum } = summarizeTrace(trace, trace.view);
  /** @type {(title: string, getValue: (window: FleetWindow) => number) => HTMLElement} */
  const createLatestTile = (title, getValue) => (latest
    ? createTile(title, `${formatValue(getValue(latest), 6)} ${unit}`, `Of ${formatCount(latest.streamCount, "stream")} at ${formatMilliseconds(latest.start)}`)
    : createTile(title, "–", "No window has most of the streams"));
  /** @type {(title: string, statistic: "minimum" | "maximum", value: number) => HTMLElement} */
  const createExtremeTile = (title, statistic, value) => createTile(title, `${formatValue(value, 6)} ${unit}`,
    `In the window at ${formatMilliseconds((trace.samples.find((sample) => sample[statistic] === value) ?? trace.view).start)}`);
  return createElement("div", { className: "tiles" },
    createLatestTile("Latest median", (window) => window.mean),
    createLatestTile("Latest spread", (window) => Number((window.maximum - window.minimum).toPrecision(3))),
    createExtremeTile("Lowest sample", "minimum", minimum),
    createExtremeTile("Highest sample", "maximum", maximum));
}
