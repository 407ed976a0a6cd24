// The list of streams beside the plots.

/** @import {Stream} from "./api.js" */
import { describeError, isRetryable } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatCount } from "./format.js";
import { fetchStreams } from "./queries.js";

const PAGE_SIZE = 200;
const TYPING_DELAY_MS = 150;
const WAIT_NOTICE_DELAY_MS = 500;
const RETRY_DELAY_MS = 2000;
const TAG_PATTERN = /(?:^|\s)tag:(\S+=\S*)/g;
// Devices shorten these words to three letters, as in VoltageAng.
const ABBREVIATED_WORD_PATTERN = /(?<!\S)(angle|magnitude)(?!\S)/gi;

export class StreamSearch {
  /** @type {Stream[]} */
  #results = [];
  #selectedIds = new Set();
  #request = new AbortController();
  #timer = 0;
  #onToggle;

  /** @param {(stream: Stream) => void} onToggle */
  constructor(onToggle) {
    this.#onToggle = onToggle;
    getElement("search").oninput = () => this.#schedule(TYPING_DELAY_MS);
    getElement("search-more").onclick = () => this.#load(this.#results);
    this.#load([]);
  }

  /** @param {string[]} ids */
  setSelection(ids) {
    this.#selectedIds = new Set(ids);
    for (const checkbox of getElement("search-results").querySelectorAll("input")) checkbox.checked = this.#selectedIds.has(checkbox.value);
  }

  /** @param {number} delayMs */
  #schedule(delayMs) {
    clearTimeout(this.#timer);
    getElement("search-more").hidden = true;
    this.#timer = setTimeout(() => this.#load([]), delayMs);
  }

  /** @param {Stream[]} previous The pages that are already loaded. */
  async #load(previous) {
    this.#request.abort();
    const { signal } = (this.#request = new AbortController());
    const text = getInput("search").value;
    const last = previous.at(-1);
    const waitTimer = setTimeout(() => (getElement("search-summary").textContent = "Searching…"), WAIT_NOTICE_DELAY_MS);
    try {
      const reply = await fetchStreams({
        search: text.replace(TAG_PATTERN, "").replace(ABBREVIATED_WORD_PATTERN, (word) => word.slice(0, 3)).trim(),
        tag: Array.from(text.matchAll(TAG_PATTERN), (match) => match[1]),
        limit: PAGE_SIZE, ...(last && { after: last.name, after_id: last.id }),
      }, signal);
      const total = previous.length + reply.match_count;
      this.#results = [...previous, ...reply.streams];
      getElement("search-summary").textContent = total || text ? formatCount(total, "stream") : "No streams yet. The first write to a stream creates it.";
      getElement("search-more").hidden = this.#results.length >= total;
      this.#render();
      if (!total && !text) this.#schedule(RETRY_DELAY_MS);
    } catch (error) {
      if (signal.aborted) return;
      getElement("search-summary").textContent = describeError(error);
      if (isRetryable(error)) this.#schedule(RETRY_DELAY_MS);
    } finally {
      clearTimeout(waitTimer);
    }
  }

  #render() {
    /** @type {Node[]} */
    const items = [];
    let previousPrefix = "";
    for (const stream of this.#results) {
      const prefix = stream.name.slice(0, stream.name.lastIndexOf("/") + 1);
      if (prefix !== previousPrefix) items.push(createElement("li", { className: "prefix" }, prefix.slice(0, -1)));
      previousPrefix = prefix;
      const title = [stream.name, ...Object.entries(stream.tags ?? {}).map((tag) => tag.join("="))].join("\n");
      const checkbox = createElement("input", { type: "checkbox", value: stream.id, checked: this.#selectedIds.has(stream.id) });
      checkbox.onchange = () => this.#onToggle(stream);
      items.push(createElement("li", {}, createElement("label", { title }, checkbox,
        createElement("span", { className: "name" }, stream.name.slice(prefix.length) || stream.id),
        createElement("span", { className: "muted" }, stream.tags?.unit ?? ""))));
    }
    getElement("search-results").replaceChildren(...items);
  }
}
