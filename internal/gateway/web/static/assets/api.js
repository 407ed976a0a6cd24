// Requests to the HTTP API.

/**
 * Only a quantity has inputId, which is the ID of the first stream in its expression.
 * @typedef {{id: string, name: string, tags?: Record<string, string>, inputId?: string}} Stream
 */
/** @typedef {Record<string, string | number | bigint | string[]>} Parameters An array repeats its parameter. */

import { synchronizeClock } from "./clock.js";
import { runQuery } from "./connections.js";
import { adaptMessage } from "./messages.js";

const TOKEN_KEY = "phasordb-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? "";

/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export class ApiError extends Error {
  /**
   * @param {string} code A code of the HTTP API.
   * @param {string} message
   * @param {boolean} isRetryable
   */
  constructor(code, message, isRetryable) {
    super(message);
    this.code = code;
    this.isRetryable = isRetryable;
  }
}

/** @param {unknown} error */
export const isRetryable = (error) => error instanceof ApiError && error.isRetryable;

/** @param {unknown} error */
export function describeError(error) {
  return (error instanceof Error ? error.message : String(error)).replace(/^./, (first) => first.toUpperCase());
}

/** @param {Parameters} parameters */
export function encodeParameters(parameters) {
  return new URLSearchParams(Object.entries(parameters).flatMap(([name, values]) => [values].flat().map((value) => [name, String(value)])));
}

/**
 * Returns the messages of the warning headers, and a sentence about those that did not fit.
 * @param {Response} response
 */
function listWarnings(response) {
  /** @type {(escape: string, code: string) => string} */
  const unescape = (escape, code) => (code.length > 1 ? String.fromCodePoint(parseInt(code.slice(1), 16)) : escape.slice(1));
  const header = response.headers.get("Phasordb-Warning") ?? "";
  const messages = Array.from(header.matchAll(/"((?:[^"\\]|\\.)*)"/g), ([, text]) => text.replace(/\\(u\w{4}|U\w{8}|x\w{2}|.)/g, unescape));
  const omittedCount = Number(response.headers.get("Phasordb-Warning-Count")) - messages.length;
  return [...messages.map(adaptMessage), ...(omittedCount > 0 ? [`and ${omittedCount} more warnings`] : [])];
}

/** @returns {never} */
function throwNoReply() {
  throw new ApiError("unavailable", `No reply from ${location.host}. Every other node also serves this page.`, true);
}

/**
 * Returns a successful response, whose body is unread.
 * @param {string} path
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 */
async function fetchResponse(path, parameters, signal) {
  const headers = new Headers(getToken() ? { Authorization: `Bearer ${getToken()}` } : {});
  const requestTimeMs = Date.now();
  const response = await fetch(`v1/${path}?${encodeParameters(parameters)}`, { headers, signal }).catch(throwNoReply);
  synchronizeClock(response, requestTimeMs);
  if (response.ok) return response;
  const text = await response.text().catch(throwNoReply);
  if (!response.headers.get("Content-Type")?.startsWith("application/json")) {
    throw new ApiError("unavailable", `${response.status}: ${text}`, response.status >= 500);
  }
  const reply = JSON.parse(text);
  // The server's message for a missing token names an HTTP header and a command-line flag.
  const isSignedOut = reply.code === "unauthorized" && !getToken();
  throw new ApiError(reply.code, isSignedOut ? "Choose Token to sign in." : adaptMessage(reply.message), reply.retryable);
}

/**
 * Returns the body and the warnings of a successful reply. A reply that breaks off is an error.
 * @param {string} path
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 */
export const fetchBlob = (path, parameters, signal) => runQuery(async () => {
  const response = await fetchResponse(path, parameters, signal);
  return { blob: await response.blob().catch(throwNoReply), warnings: listWarnings(response) };
}, signal);

/**
 * Returns the warnings of a successful reply, and discards its body.
 * @param {string} path
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 */
export const fetchWarnings = (path, parameters, signal) => runQuery(async () => {
  const response = await fetchResponse(path, parameters, signal);
  await response.body?.cancel();
  return listWarnings(response);
}, signal);

/**
 * Returns a reply in which times and widths are strings, which JSON.parse does not round.
 * Its member warningMessages has the sentences of the warning headers.
 * @param {string} path
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 */
export async function fetchJson(path, parameters, signal) {
  const send = async () => {
    const response = await fetchResponse(path, parameters, signal);
    return { response, text: await response.text().catch(throwNoReply) };
  };
  const { response, text } = await (path === "status" ? send() : runQuery(send, signal));
  signal?.throwIfAborted();
  // The pattern cannot match inside a string, where every quote is escaped.
  const quoted = text.replace(/("(?:time|width|start|end|first|last)":)(-?\d+)/g, '$1"$2"').replace(/"times":\[[^\]]*\]/g, (member) => member.replace(/-?\d+/g, '"$&"'));
  return { ...JSON.parse(quoted), warningMessages: listWarnings(response) };
}
