// What the views of the whole fleet share: a form whose fields are in the URL, and the loading of its result.

/** @import {Parameters} from "./api.js" */
/** @import {Interval} from "./time.js" */
import { describeError, encodeParameters, isRetryable } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { fetchStreams } from "./queries.js";
import { MILLISECOND, SECOND, formatTime, getNow, parseTime, roundDown } from "./time.js";

const RETRY_DELAY_MS = 2000;
// A repeated query waits at least this multiple of its own duration, which bounds the load of an open tab.
const REFRESH_DELAY_FACTOR = 4;
// In an outage, a query waits for a minute, or without limit if this node has stalled.
const LATE_REFRESH_MS = 3000;

/** @typedef {Record<string, string>} Fields The values of a view's form, by name. */

/**
 * @typedef {object} Outcome
 * @property {string} summary
 * @property {string[]} [warnings]
 * @property {number} [refreshDelayMs] Without it, the result stays until the user repeats the query.
 */

export class FleetView {
  #request = new AbortController();
  #timer = 0;
  #resultTime = 0n;
  /** The fragment whose final result is shown. It remains while the user visits other views. */
  #loadedFragment = "";
  /** @type {Fields} Those of the URL. The user may be editing the form during a refresh. */
  #fields = {};
  #root;
  #form;
  #load;
  #summary = createElement("p", { className: "summary muted", role: "status" });
  #error = createElement("p", { className: "alert error", role: "alert", hidden: true });
  #warning = createElement("p", { className: "alert neutral warnings", role: "status", hidden: true });

  /**
   * @param {string} id That of the view's element, which has a form and then the element with the class "result".
   * @param {(fields: Fields, signal: AbortSignal) => Promise<Outcome>} load Queries the cluster, and renders the result.
   */
  constructor(id, load) {
    this.#root = getElement(id);
    this.#load = load;
    this.#form = /** @type {HTMLFormElement} */ (this.#root.querySelector("form"));
    this.#form.after(this.#error, this.#summary, this.#warning);
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.submitForm();
    };
    document.addEventListener("visibilitychange", () => !this.#root.hidden && !this.#loadedFragment && this.#reload());
  }

  /** @param {Fields} change Replaces the values of some fields. */
  submitForm(change = {}) {
    const fragment = `#${this.#root.id}?${encodeParameters({ ...this.#readFields(), ...change })}`;
    this.#loadedFragment = "";
    if (fragment === location.hash) this.openLocation();
    else location.hash = fragment;
  }

  /** Shows the result that the URL describes. A field that it lacks has its default. */
  openLocation() {
    const parameters = new URLSearchParams(location.hash.replace(/^[^?]*/, ""));
    this.#form.reset();
    for (const field of this.#form.querySelectorAll("input, select")) {
      const control = /** @type {HTMLInputElement} */ (field);
      const value = parameters.get(control.name) ?? control.value;
      // The server refuses an unknown choice. Without its option, the query would silently lack the parameter.
      if (field instanceof HTMLSelectElement && ![...field.options].some((option) => option.value === value)) field.add(new Option(value, value));
      control.value = value;
    }
    getElement(`${this.#root.id}-tab`).setAttribute("href", location.hash);
    if (location.hash === this.#loadedFragment) return;
    this.#loadedFragment = "";
    this.#fields = this.#readFields();
    this.#showOutcome({ summary: "Waiting for the cluster…" }, "", false);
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
    const [fragment, startMs] = [location.hash, performance.now()];
    const lateTimer = setTimeout(() => signal.aborted || this.#markOutdatedResult(), LATE_REFRESH_MS);
    let delayMs;
    try {
      const outcome = await this.#load(this.#fields, signal);
      this.#showOutcome(outcome, "", true);
      this.#resultTime = getNow();
      if (outcome.refreshDelayMs) delayMs = Math.max(outcome.refreshDelayMs, REFRESH_DELAY_FACTOR * (performance.now() - startMs));
      else this.#loadedFragment = fragment;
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
    this.#summary.textContent = summary;
    Object.assign(this.#error, { textContent: error, hidden: !error });
    Object.assign(this.#warning, { textContent: warnings.join("\n"), hidden: warnings.length === 0 });
    this.#root.classList.toggle("loaded", hasResult);
  }
}

/**
 * Returns the streams and the interval of the fields prefix, tags, start and end.
 * @param {Fields} fields
 * @param {AbortSignal} signal
 * @returns {Promise<{selection: Parameters, streamCount: number, unit: string, interval: Interval}>} unit is that of the first stream.
 */
export async function resolveSelection({ prefix, tags, start, end }, signal) {
  const selection = { prefix, tag: tags.split(",").map((tag) => tag.trim()).filter(Boolean) };
  const { match_count: streamCount, streams } = await fetchStreams({ ...selection, limit: 1 }, signal);
  if (streamCount === 0) throw new Error(`No stream has the prefix "${prefix}" and the tags "${tags}".`);
  const interval = { start: parseTime(start), end: parseTime(end) }; // The reply has synchronized the clock.
  if (interval.start >= interval.end) throw new Error(`The start, ${formatTime(interval.start)}, is not before the end, ${formatTime(interval.end)}.`);
  return { selection, streamCount, unit: streams[0].tags?.unit ?? "", interval };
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
