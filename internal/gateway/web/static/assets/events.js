// The list of events in the fleet, and the ranked sensors of one.

/** @import {Fields, Outcome} from "./fleet.js" */
import { describeError, fetchJson } from "./api.js";
import { createElement, getElement, getInput, setMessage } from "./dom.js";
import { FleetView, describeInterval, formatMilliseconds, getChannelName, getSensorName, groupBySensor, resolveSelection } from "./fleet.js";
import { formatCount, formatInteger, formatPercent, formatValue } from "./format.js";
import { MAX_STREAM_COUNT, createExplorerLink } from "./permalink.js";
import { createLabel } from "./quantities.js";
import { fetchStreams } from "./queries.js";
import { SECOND, formatDuration } from "./time.js";
import { renderPagedTable } from "./widgets.js";

/**
 * @typedef {{name: string, first: string, last: string, extreme: number | string, depth: number | string, nominal?: number}} EventStream
 * @typedef {{start: string, end: string, streams: EventStream[]}} GridEvent Its streams are in the order of their depth.
 * @typedef {{deepest: EventStream, first: bigint, last: bigint, streams: EventStream[]}} Sensor
 */

const MAGNITUDE_SUFFIX = ".magnitude";

export const createEventsView = () => new FleetView("events", loadEvents);

/** @type {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} */
async function loadEvents(fields, signal) {
  if (!["below", "above"].includes(fields.side)) throw new Error(`The link has side=${fields.side}, expected below or above.`);
  const { selection, streamCount, interval } = await resolveSelection(fields, signal);
  /** @type {{events: GridEvent[], warningMessages: string[]}} */
  const { events, warningMessages: warnings } = await fetchJson("events", {
    ...selection, ...interval, [fields.side]: fields.threshold, relative_to: fields.relative_to || [],
  }, signal);
  events.reverse();

  /** @param {GridEvent | undefined} selected */
  const selectEvent = (selected) => {
    renderPagedTable("event-list", events, "No stream crossed the threshold.", {
      "Start (UTC)": (event) => createElement("button",
        { className: "link", ariaCurrent: String(event === selected), onclick: () => selectEvent(event) }, formatMilliseconds(event.start)),
      "Deepest at": ({ streams }) => getSensorName(streams[0].name),
    }, {
      "Depth": ({ streams }) => formatPercent(Number(streams[0].depth)),
      "Duration": ({ start, end }) => formatSpan(BigInt(end) - 1n - BigInt(start)),
      "Streams": ({ streams }) => formatInteger(streams.length),
    });
    getElement("event-detail").hidden = !selected;
    if (selected) renderSensors(selected);
  };
  selectEvent(events.at(0));
  return { summary: `${formatCount(events.length, "event")} in ${formatCount(streamCount, "stream")} ${describeInterval(interval)}`, warnings };
}

/** @param {bigint} span */
const formatSpan = (span) => (span > 0n ? formatDuration(span) : "0");

/**
 * Returns the sensors that saw event, from the deepest one or from the first.
 * @param {GridEvent} event
 * @param {string} order
 * @returns {Sensor[]}
 */
function rankSensors(event, order) {
  const sensors = groupBySensor(event.streams).map((streams) => ({
    deepest: streams[0], streams,
    first: streams.map(({ first }) => BigInt(first)).reduce((a, b) => (a < b ? a : b)),
    last: streams.map(({ last }) => BigInt(last)).reduce((a, b) => (a > b ? a : b)),
  }));
  return order === "onset" ? sensors.sort((a, b) => Number(a.first - b.first)) : sensors;
}

/** @param {GridEvent} event */
function renderSensors(event) {
  const sensors = rankSensors(event, getInput("event-order").value);
  const plotted = sensors.slice(0, MAX_STREAM_COUNT).map(({ deepest }) => deepest);
  const ranks = new Map(sensors.map((sensor, index) => [sensor, index + 1]));
  getElement("event-title").textContent = `${formatCount(sensors.length, "sensor")} at ${formatMilliseconds(event.start)}`;
  getElement("event-order").onchange = () => renderSensors(event);
  Object.assign(getElement("event-plot"), { textContent: `Plot the first ${plotted.length}`, onclick: () => plotStreams(event, plotted) });
  setMessage("event-error", "");
  renderPagedTable("event-sensors", sensors, "", {
    "Rank": (sensor) => String(ranks.get(sensor)),
    "Sensor": ({ deepest, streams }) => createElement("button",
      { className: "link", title: "Plot its channels", onclick: () => plotStreams(event, streams.slice(0, MAX_STREAM_COUNT)) }, getSensorName(deepest.name)),
    "Deepest channel": ({ deepest }) => getChannelName(deepest.name),
  }, {
    "Depth": ({ deepest }) => formatPercent(Number(deepest.depth)),
    "Extreme": ({ deepest }) => formatValue(Number(deepest.extreme), 5),
    "Onset": ({ first }) => `+${formatSpan(first - BigInt(event.start))}`,
    "Duration": ({ first, last }) => formatSpan(last - first),
  });
}

/**
 * Opens the explorer. The streams of a relative search are per unit, so that the plot agrees with their ranking.
 * @param {GridEvent} event
 * @param {EventStream[]} streams
 */
async function plotStreams(event, streams) {
  try {
    // A search calls the magnitude of a rectangular phasor NAME.magnitude, although no stream has that name.
    const stored = new Set((await fetchStreams({ stream: streams.map(({ name }) => name), unknown: "omit" })).streams.map(({ name }) => name));
    const quantity = streams.map(({ name, nominal }) => {
      const value = stored.has(name) ? JSON.stringify(name) : `magnitude(${JSON.stringify(name.slice(0, -MAGNITUDE_SUFFIX.length))})`;
      return createLabel(name) + (nominal ? `per_unit(${value}, ${nominal})` : value);
    });
    location.hash = createExplorerLink({ quantity }, { start: BigInt(event.start) - SECOND, end: BigInt(event.end) + SECOND });
  } catch (error) {
    setMessage("event-error", describeError(error));
  }
}
