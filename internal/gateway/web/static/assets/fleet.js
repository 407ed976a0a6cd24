// What the views of the whole fleet share: a form whose fields are in the URL, and the loading of its result.

/** @import {Parameters} from "./api.js" */
/** @import {Interval} from "./time.js" */
import { describeError, encodeParameters, isRetryable } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";
import { fetchStreams } from "./queries.js";
import { getRefreshDelayMs } from "./refresh.js";
import { MILLISECOND, SECOND, formatTime, getNow, parseDuration, parseTime, roundDown } from "./time.js";

const RETRY_DELAY_MS = 2000;
// In an outage, a query waits for a minute, or without limit if this node has stalled.
const LATE_REFRESH_MS = 3000;

/** @typedef {Record<string, string>} Fields The values of a view's form, by name. */

/**
 * @typedef {object} Outcome
 * @property {string} summary
 * @property {string[]} [warnings]
 * @property {number} [liveDelayMs] The least delay of the next query, if the result follows the clock.
 */

export class FleetView {
  #request = new AbortController();
  #timer = 0;
  #resultTime = 0n;
  /** The fragment whose result is shown or loading. The result remains while the user visits other views. */
  #fragment = "";
  /** @type {Fields} Those of the URL. The user may be editing the form during a refresh. */
  #fields = {};
  #root;
  #form;
  #load;
  #completeFields;
  #summary = createElement("p", { className: "summary muted", role: "status" });
  #error = createElement("p", { className: "alert error", role: "alert", hidden: true });
  #warning = createElement("p", { className: "alert neutral warnings", role: "status", hidden: true });

  /**
   * @param {string} id That of the view's element, which has a form and then the element with the class "result".
   * @param {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} load Queries the cluster, and renders the result.
   * @param {(fields: Fields) => Fields} completeFields Returns the defaults that depend on the fields of a link.
   */
  constructor(id, load, completeFields = () => ({})) {
    this.#completeFields = completeFields;
    this.#root = getElement(id);
    this.#load = load;
    this.#form = /** @type {HTMLFormElement} */ (this.#root.querySelector("form"));
    this.#form.after(this.#error, this.#summary, this.#warning);
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.submitForm();
    };
    document.addEventListener("visibilitychange", () => !this.#root.hidden && this.#reload());
  }

  /** @param {Fields} change Replaces the values of some fields. */
  submitForm(change = {}) {
    const fragment = `#${this.#root.id}?${encodeParameters({ ...this.#readFields(), ...change })}`;
    this.#fragment = "";
    if (fragment === location.hash) this.openLocation();
    else location.hash = fragment;
  }

  /**
   * Records a choice within the result in the URL, without a query.
   * @param {Fields} change
   */
  updateLocation(change) {
    this.#fields = { ...this.#fields, ...change };
    history.replaceState(null, "", `#${this.#root.id}?${encodeParameters(this.#fields)}`);
    this.#recordLocation();
  }

  #recordLocation() {
    this.#fragment = location.hash;
    getElement(`${this.#root.id}-tab`).setAttribute("href", location.hash);
  }

  /** Shows the result that the URL describes. A field that it lacks has its default. */
  openLocation() {
    const linked = Object.fromEntries(new URLSearchParams(location.hash.replace(/^[^?]*/, "")));
    this.#form.reset();
    const values = { ...completeStart(linked, this.#readFields()), ...this.#completeFields(linked), ...linked };
    for (const field of [...this.#form.elements].filter((field) => field.matches("input, select"))) {
      const control = /** @type {HTMLInputElement} */ (field);
      const value = values[control.name] ?? control.value;
      // The server refuses an unknown choice. Without its option, the query would silently lack the parameter.
      if (field instanceof HTMLSelectElement && ![...field.options].some((option) => option.value === value)) field.add(new Option(value, value));
      control.value = value;
    }
    if (location.hash !== this.#fragment) this.#showOutcome({ summary: "Waiting for the cluster…" }, "", false);
    this.#recordLocation();
    this.#fields = { ...linked, ...this.#readFields() };
    this.#reload();
  }

  cancelRequests() {
    this.#request.abort();
    clearTimeout(this.#timer);
  }

  /** @returns {Fields} */
  #readFields() {
    return Object.fromEntries(Array.from(new FormData(this.#form), ([name, value]) => [name, String(value).trim()]));
  }

  async #reload() {
    this.cancelRequests();
    if (document.hidden) return;
    const { signal } = (this.#request = new AbortController());
    const startMs = performance.now();
    const lateTimer = setTimeout(() => signal.aborted || this.#markOutdatedResult(), LATE_REFRESH_MS);
    let delayMs;
    try {
      const outcome = await this.#load(this.#fields, signal);
      this.#showOutcome(outcome, "", true);
      this.#resultTime = getNow();
      delayMs = getRefreshDelayMs(startMs, outcome.liveDelayMs);
    } catch (error) {
      if (signal.aborted) return;
      this.#showOutcome({ summary: "" }, describeError(error), false); // An outdated result would look like an answer.
      if (isRetryable(error)) delayMs = RETRY_DELAY_MS;
    } finally {
      clearTimeout(lateTimer);
    }
    if (delayMs) this.#timer = setTimeout(() => this.#reload(), delayMs);
  }

  #markOutdatedResult() {
    if (!this.#root.classList.contains("loaded")) return;
    const textContent = `Waiting for the cluster. This result is from ${formatTime(roundDown(this.#resultTime, SECOND))} UTC.`;
    Object.assign(this.#error, { textContent, hidden: false });
  }

  /** @type {(outcome: Outcome, error: string, hasResult: boolean) => void} */
  #showOutcome({ summary, warnings = [] }, error, hasResult) {
    updateChildren(this.#summary, summary);
    Object.assign(this.#error, { textContent: error, hidden: !error });
    updateChildren(this.#warning, warnings.join("\n"));
    this.#warning.hidden = warnings.length === 0;
    this.#root.classList.toggle("loaded", hasResult);
  }
}

/**
 * Returns the start for a link that has only an end. Its interval has the default length.
 * @type {(linked: Fields, defaults: Fields) => Fields}
 */
function completeStart({ end }, { start }) {
  if (!end || !start || /^now(?!\s*-)/i.test(end)) return {};
  try {
    const duration = start.replace("now-", "");
    return { start: /^now/i.test(end) ? end + duration : formatTime(parseTime(end) - parseDuration(duration)) };
  } catch {
    return {}; // The query reports the invalid end.
  }
}

/**
 * Removes the derived streams from a selection that also has measured ones. No condition selects the streams
 * without the tag rule, so that succeeds only if exactly the measured ones have the tag kind.
 * @param {{prefix: string, tag: string[]}} selection
 * @param {AbortSignal} signal
 */
async function selectMeasuredStreams(selection, signal) {
  /** @param {string[]} conditions */
  const listMatches = (...conditions) => fetchStreams({ ...selection, tag: [...selection.tag, ...conditions], limit: 1 }, signal);
  const [all, { match_count: derivedCount }] = await Promise.all([listMatches(), listMatches("rule!=")]);
  if (derivedCount === 0 || derivedCount >= all.match_count) return { ...all, selection, warnings: [] };
  const [measured, both] = await Promise.all([listMatches("kind!="), listMatches("kind!=", "rule!=")]);
  const subject = `${formatCount(derivedCount, "stream")} that a rule has computed`;
  if (both.match_count > 0 || measured.match_count !== all.match_count - derivedCount) {
    return { ...all, selection, warnings: [`The result includes ${subject}. To omit those, add a tag that only the sensors' own streams have.`] };
  }
  return { ...measured, selection: { ...selection, tag: [...selection.tag, "kind!="] }, warnings: [`The result omits ${subject}. The tag rule=NAME selects those.`] };
}

/**
 * Returns the streams and the interval of the fields prefix, tags, start and end.
 * @param {Fields} fields
 * @param {AbortSignal} signal
 * @returns {Promise<{selection: Parameters, streamCount: number, unit: string, interval: Interval, isLive: boolean, selectionWarnings: string[]}>}
 * unit is that of the first stream.
 */
export async function resolveSelection({ prefix, tags, start, end }, signal) {
  const tag = tags.split(",").map((condition) => condition.trim()).filter(Boolean);
  const { selection, match_count: streamCount, streams, warnings: selectionWarnings } = await selectMeasuredStreams({ prefix, tag }, signal);
  if (streamCount === 0) throw new Error(`No stream has the prefix "${prefix}" and the tags "${tags}".`);
  const interval = { start: parseTime(start), end: parseTime(end) }; // The reply has synchronized the clock.
  if (interval.start >= interval.end) throw new Error(`The start, ${formatTime(interval.start)}, is not before the end, ${formatTime(interval.end)}.`);
  return { selection, streamCount, unit: streams[0].tags?.unit ?? "", interval, isLive: /^now/i.test(end) || interval.end > getNow(), selectionWarnings };
}

/** @param {bigint | string} time */
export const formatMilliseconds = (time) => formatTime(roundDown(BigInt(time), MILLISECOND));

/** @param {Interval} interval */
export const describeInterval = ({ start, end }) => `from ${formatMilliseconds(start)} to ${formatMilliseconds(end)} UTC`;

/**
 * Returns the part of a stream's name before its channel, with the separator. Without a separator, it is the whole name.
 * @param {string} name
 */
export const getSensorPrefix = (name) => /^.*(\/|::)/s.exec(name)?.[0] ?? name;

/** @param {string} name That of a stream. */
export const getSensorName = (name) => getSensorPrefix(name).replace(/(\/|::)$/, "");

/** @param {string} name That of a stream. */
export const getChannelName = (name) => name.slice(getSensorPrefix(name).length) || name;

/**
 * Groups the streams of each sensor. The order of the sensors is that of their first streams.
 * @template {{name: string}} Row
 * @param {Row[]} streams
 */
export const groupBySensor = (streams) => [...Map.groupBy(streams, ({ name }) => getSensorPrefix(name)).values()];
