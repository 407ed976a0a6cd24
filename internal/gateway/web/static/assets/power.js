// The dialog that builds the expression of a sensor's power from its phasors.

/** @import {Stream} from "./api.js" */
import { createElement, getDialog, getElement, getInput, showDialog } from "./dom.js";
import { getChannelName, getSensorName, getSensorPrefix } from "./fleet.js";
import { createLabel } from "./quantities.js";
import { fetchStreams } from "./queries.js";

/** @typedef {{name: string, names: string[], expressions: string[], phase: string}} Choice One phasor, or those of three phases. phase is "" if it is unknown. */

/** The units that the server accepts for power. */
export const UNIT_PATTERNS = { voltage: /^[uµmkg]?v(olts?)? ?(rms)?$/i, current: /^[uµmkg]?a(mps?|mperes?)? ?(rms)?$/i };
const MAGNITUDE_PATTERN = /^(.*?)[ ._-]?(magnitude|mag)$/i;
const ANGLE_PATTERN = /^(.*?)[ ._-]?(angle|ang)$/i;
const RECTANGULAR_SUFFIX = ".real";
const PHASE_LETTERS = ["ABC", "abc", "123"];
// The phase in names such as VA, I_b, IL1, VAN, ICPM and "phase A".
const PHASE_PATTERN = /(?<=(?:^|[^a-z])(?:[viu]l?|ph|phase)[ _-]?)[abc123](?=(?:n|pm)?(?![a-z\d]))/gi;
// The start of a name before the number or letter of a circuit, as in "LINE1 V" and "Feeder A".
const CIRCUIT_PATTERN = /(line|feeder|fdr|bus|bay|circuit|ckt|cable|unit|gen|generator|transformer|xfmr)[ _#-]*$/i;
// The start of a name before the number of a phase, as in "Voltage 1" and "Bus L1".
const NUMBERED_PHASE_PATTERN = /(volts?|voltage|current|amps?|(^|[^a-z])l)[ _-]?$/i;

/** @type {(stream: Stream, quantity: keyof typeof UNIT_PATTERNS) => boolean} */
const isOfQuantity = ({ tags }, quantity) => (tags?.quantity ? tags.quantity === quantity : UNIT_PATTERNS[quantity].test(tags?.unit ?? ""));

/** @param {Stream} stream */
export const isVoltageOrCurrent = (stream) => isOfQuantity(stream, "voltage") || isOfQuantity(stream, "current");

/**
 * Returns the expression of each phasor of quantity, by its name.
 * @param {Stream[]} streams Those of one sensor.
 * @param {keyof typeof UNIT_PATTERNS} quantity
 */
function findPhasors(streams, quantity) {
  const angles = new Map(streams.map(({ name }) => [ANGLE_PATTERN.exec(name)?.[1], name]));
  /** @type {Map<string, string>} */
  const phasors = new Map();
  for (const { name } of streams.filter((stream) => isOfQuantity(stream, quantity))) {
    const base = name.endsWith(RECTANGULAR_SUFFIX) ? name.slice(0, -RECTANGULAR_SUFFIX.length) : MAGNITUDE_PATTERN.exec(name)?.[1];
    if (base === undefined) continue;
    // The server finds the collector's streams from the name of their phasor.
    const isCollected = name === base + RECTANGULAR_SUFFIX || (name === `${base}.magnitude` && angles.get(base) === `${base}.angle`);
    if (isCollected) phasors.set(getChannelName(base), JSON.stringify(base));
    else if (angles.has(base)) phasors.set(getChannelName(base), `phasor(${JSON.stringify(name)}, ${JSON.stringify(angles.get(base))})`);
  }
  return phasors;
}

/** @param {string} name */
const findPhaseIndex = (name) => [...name.matchAll(PHASE_PATTERN)].at(-1)?.index;

/** @type {(name: string, index: number) => boolean} */
function canBePhase(name, index) {
  const phaseIndex = findPhaseIndex(name);
  if (phaseIndex !== undefined) return index === phaseIndex;
  return /\d/.test(name[index] ?? "") ? NUMBERED_PHASE_PATTERN.test(name.slice(0, index)) : !CIRCUIT_PATTERN.test(name.slice(0, index));
}

/**
 * Returns each three phasors whose names differ only in the letter of the phase, and then the single ones.
 * @param {Map<string, string>} phasors
 * @returns {Choice[]}
 */
function listChoices(phasors) {
  const phases = new Map(Array.from(phasors.keys(), (name) => [name, name[findPhaseIndex(name) ?? -1]]));
  const groups = [...phasors.keys()].flatMap((name) => name.split("").flatMap((letter, index) => {
    if (!canBePhase(name, index)) return [];
    const names = Array.from(PHASE_LETTERS.find(([first]) => first === letter) ?? "", (phase) => name.slice(0, index) + phase + name.slice(index + 1));
    if (names.length === 0 || !names.every((other) => phasors.has(other))) return [];
    for (const member of names) phases.set(member, member[index]);
    return [names];
  }));
  return [...groups, ...Array.from(phasors.keys(), (name) => [name])].map((names) => ({
    name: names.join(", "), names, expressions: names.map((name) => phasors.get(name) ?? ""),
    phase: names.length > 1 ? "all" : phases.get(names[0])?.toLowerCase() ?? "",
  }));
}

/** @param {Choice} choice */
const getCircuitName = ({ name }) => name.toLowerCase().replaceAll("voltage", "current").replace(/(?<![a-z])[vu]/g, "i");

/**
 * Returns the one of choices that belongs to other, or undefined if the names do not show that. A wrong phase or line gives a plausible, wrong power.
 * @param {Choice[]} choices
 * @param {Choice | undefined} other The current if choices are voltages, and conversely.
 * @param {Choice | undefined} origin The one of choices that has the stream beside which the dialog was opened.
 */
function findCounterpart(choices, other, origin) {
  const candidates = choices.filter(({ phase }) => phase === other?.phase);
  const matches = origin ? candidates.filter(({ names }) => names.every((name) => origin.names.includes(name)))
    : candidates.filter((choice) => candidates.length === 1 || (other && getCircuitName(choice) === getCircuitName(other)));
  return matches.length === 1 ? matches[0] : undefined;
}

/** @type {(id: string, choices: Choice[], selected: Choice | undefined) => void} */
function setOptions(id, choices, selected) {
  const options = choices.map((choice) => createElement("option", { value: choice.name, selected: choice === selected }, choice.name));
  getElement(id).replaceChildren(...(selected ? [] : [createElement("option", { value: "" }, "Choose a phasor")]), ...options);
}

/**
 * Returns the phasors of the sensor of stream.
 * @param {Stream} stream
 */
export async function fetchPhasors({ name }) {
  const prefix = getSensorPrefix(name);
  const streams = (await fetchStreams({ prefix })).streams.filter((stream) => getSensorPrefix(stream.name) === prefix);
  const [voltages, currents] = [listChoices(findPhasors(streams, "voltage")), listChoices(findPhasors(streams, "current"))];
  if (voltages.length === 0 || currents.length === 0) {
    throw new Error(`${getSensorName(name)} has no ${voltages.length ? "current" : "voltage"} phasor: a magnitude with its unit, and an angle with a matching name.`);
  }
  return { name, voltages, currents };
}

/**
 * Asks for a voltage, a current and the kind of power. Returns the expression, or "" if the user cancels.
 * @param {Awaited<ReturnType<typeof fetchPhasors>>} phasors
 */
export async function choosePower({ name: streamName, voltages: allVoltages, currents }) {
  const sensor = getSensorName(streamName);
  /** @param {Choice} choice */
  const hasStream = ({ expressions }) =>
    expressions.some((expression) => expression.includes(JSON.stringify(streamName)) || expression === JSON.stringify(streamName.replace(/\.\w+$/, "")));
  /** @param {Choice} voltage */
  const listCurrents = (voltage) => currents.filter(({ expressions }) => expressions.length === voltage.expressions.length);
  const voltages = allVoltages.filter((voltage) => listCurrents(voltage).length > 0);
  /** @type {(id: string, choices: Choice[]) => Choice | undefined} */
  const getChoice = (id, choices) => choices.find(({ name }) => name === getInput(id).value);
  const offerCurrents = () => {
    const voltage = getChoice("power-voltage", voltages);
    const offered = voltage ? listCurrents(voltage) : [];
    setOptions("power-current", offered, findCounterpart(offered, voltage, currents.find(hasStream)));
  };
  getElement("power-title").textContent = `Power at ${sensor}`;
  const originCurrents = currents.filter(hasStream);
  setOptions("power-voltage", voltages, voltages.find(hasStream) ?? originCurrents.map((current) => findCounterpart(voltages, current, undefined)).find(Boolean));
  getElement("power-voltage").onchange = offerCurrents;
  offerCurrents();
  const kind = await showDialog(getDialog("power-dialog"));
  const [voltage, current] = [getChoice("power-voltage", voltages), getChoice("power-current", currents)];
  if (!kind || !voltage || !current) return "";
  const terms = voltage.expressions.map((expression, index) => `${kind}_power(${expression}, ${current.expressions[index]})`);
  return createLabel(`${kind} power of ${voltage.name} and ${current.name} at ${sensor}`) + terms.join(" + ");
}
