// The token dialog, and the sign-in at an OpenID Connect provider: the authorization code flow with PKCE.

import { describeError, setToken } from "./api.js";
import { getDialog, getElement, getInput, setMessage } from "./dom.js";

const ATTEMPT_KEY = "phasordb-sign-in";
const SIGN_IN_PATH = "v1/sign-in";
const pageUrl = location.origin + location.pathname;
const dialog = getDialog("token-dialog");

/** @param {Uint8Array} bytes */
const encodeBase64Url = (bytes) => btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

const createRandomText = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));

/** @param {RequestInit} [options] */
async function callNode(options) {
  const response = await fetch(SIGN_IN_PATH, options);
  const reply = await response.json();
  if (!response.ok) throw new Error(reply.message);
  return reply;
}

/** @param {string} message */
export async function showTokenDialog(message) {
  if (message) setMessage("token-error", message);
  if (dialog.open) return;
  dialog.showModal();
  const response = await fetch(SIGN_IN_PATH).catch(() => undefined);
  getElement("sign-in").hidden = !response || response.status === 404; // That node has no provider.
}

async function startSignIn() {
  const url = new URL((await callNode()).authorization_url);
  const attempt = { state: createRandomText(), verifier: createRandomText(), hash: location.hash };
  const challenge = encodeBase64Url(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier))));
  const parameters = { state: attempt.state, redirect_uri: pageUrl, code_challenge: challenge, code_challenge_method: "S256" };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  location.assign(url);
}

/** @param {URLSearchParams} reply The provider's parameters. */
async function redeemCode(reply) {
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY) ?? "{}");
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, "", pageUrl + (attempt.hash ?? ""));
  if (reply.get("state") !== attempt.state) throw new Error("This tab has not started that sign-in.");
  if (reply.has("error")) throw new Error(`The provider has refused the sign-in: ${reply.get("error_description") ?? reply.get("error")}`);
  const body = new URLSearchParams({ code: reply.get("code") ?? "", code_verifier: attempt.verifier, redirect_uri: pageUrl });
  setToken((await callNode({ method: "POST", body })).token);
}

/** @param {unknown} error */
const showError = (error) => showTokenDialog(describeError(error));

/** Stores the token and restores the view, if the provider has redirected to this page. It must precede every other request. */
export async function completeSignIn() {
  const reply = new URLSearchParams(location.search);
  if (reply.has("state")) await redeemCode(reply).catch(showError);
}

getElement("token-button").onclick = () => showTokenDialog("");
getElement("sign-in-button").onclick = () => startSignIn().catch(showError);
dialog.onclose = () => {
  if (dialog.returnValue !== "save") return;
  setToken(getInput("token").value.trim());
  location.reload(); // The URL holds the state, and no data of the previous token remains.
};
