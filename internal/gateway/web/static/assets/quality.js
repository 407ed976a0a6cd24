// The sensors whose stored streams have stopped, have gaps or are flagged, worst first.

/** @import {Fields, Outcome} from "./fleet.js" */
/** @import {Tone} from "./widgets.js" */
import { fetchJson } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, getChannelName, getSensorName, groupBySensor, resolveSelection } from "./fleet.js";
import { formatCount, formatInteger, formatPercent } from "./format.js";
import { MAX_STREAM_COUNT, createExplorerLink } from "./permalink.js";
import { getSpan } from "./time.js";
import { createBadge, createTile, renderPagedTable } from "./widgets.js";

/** @typedef {{name: string, state: string, lost_fraction: number, last: string | null, expected: number, flagged: number, gap_count: number}} Report */

const LIVE_DELAY_MS = 10_000;
/** @type {Record<string, {label: string, tone: Tone}>} */
const STATES = {
  stopped: { label: "Stopped", tone: "critical" },
  gaps: { label: "Gaps", tone: "warning" },
  flagged: { label: "Flagged", tone: "warning" },
  non_finite: { label: "Not finite", tone: "warning" },
};

export const createQualityView = () => new FleetView("quality", loadQuality);

/** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
async function loadQuality(fields, signal) {
  const { selection, streamCount, interval } = await resolveSelection(fields, signal);
  /** @type {{streams: Report[], warningMessages: string[]}} */
  const reply = await fetchJson("quality", { ...selection, ...interval, rate: fields.rate || [] }, signal);
  const sensors = groupBySensor(reply.streams);

  /** @param {Report[]} reports Those of one sensor, the worst first. */
  const createLink = (reports) => {
    const [{ name, last }] = reports;
    // A sensor that stopped before the interval is shown around its last point.
    const hasEnded = last !== null && BigInt(last) < interval.start;
    const start = hasEnded ? BigInt(last) - getSpan(interval) / 2n : interval.start;
    const href = createExplorerLink({ stream: reports.slice(0, MAX_STREAM_COUNT).map((report) => report.name) }, { start, end: start + getSpan(interval) });
    return createElement("a", { className: "link", href }, getSensorName(name));
  };
  /** @type {(format: (report: Report) => string) => (reports: Report[]) => string} A stream without a rate has no counts. */
  const createCountColumn = (format) => ([worst]) => (worst.expected ? format(worst) : "–");

  getElement("quality-tiles").replaceChildren(...Object.entries(STATES).map(([state, { label, tone }]) => {
    const count = sensors.filter(([worst]) => worst.state === state).length;
    return createTile(label, formatInteger(count), count === 1 ? "sensor" : "sensors", count ? tone : "");
  }));
  renderPagedTable("quality-list", sensors, "No problem was found.", {
    "Sensor": createLink,
    "State": ([{ state }]) => createBadge(STATES[state].label, STATES[state].tone),
    "Worst channel": ([{ name }]) => getChannelName(name),
    "Last point (UTC)": ([{ last }]) => (last === null ? "none" : formatMilliseconds(last)),
  }, {
    "Lost": createCountColumn((worst) => formatPercent(worst.lost_fraction)),
    "Gaps": createCountColumn((worst) => formatInteger(worst.gap_count)),
    "Flagged": createCountColumn((worst) => formatInteger(worst.flagged)),
    "Streams with problems": (reports) => formatInteger(reports.length),
  });
  return {
    summary: `${formatInteger(reply.streams.length)} of ${formatCount(streamCount, "stream")} had a problem ${describeInterval(interval)}`,
    warnings: reply.warningMessages, refreshDelayMs: /^now/i.test(fields.end) ? LIVE_DELAY_MS : undefined,
  };
}
