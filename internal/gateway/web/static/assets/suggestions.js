// The expressions that the page offers for its selected streams.

/** @import {Stream} from "./api.js" */
import { isQuantity } from "./quantities.js";

const ANGLE_UNIT_PATTERN = /^(deg(ree)?|°|rad(ian)?)s?$/i;
const ANGLE_NAME_PATTERN = /(Ang(le)?|ANG(LE)?|[^A-Za-z]ang(le)?)([^A-Za-z/][^/:]*)?$/;
const TEMPLATES = [
  'angle_difference("ANGLE", "REFERENCE")', 'unwrap("ANGLE")', 'deg("ANGLE")', 'rad("ANGLE")', 'per_unit("VALUE", BASE)',
  'magnitude(rectangular("REAL", "IMAGINARY"))', 'angle(rectangular("REAL", "IMAGINARY"))',
  ...["real", "reactive", "apparent"].map((part) => `${part}_power(phasor("V_MAG", "V_ANG"), phasor("I_MAG", "I_ANG"))`),
  ...["positive", "negative", "zero"].map((order) =>
    `magnitude(${order}_sequence(phasor("A_MAG", "A_ANG"), phasor("B_MAG", "B_ANG"), phasor("C_MAG", "C_ANG")))`),
];

/**
 * Returns an expression for each stored angle. One without a unit counts as degrees, as in its windows.
 * @param {Stream[]} streams
 */
function listAngles(streams) {
  return streams.filter((stream) => !isQuantity(stream)).flatMap(({ name, tags }) => {
    if (tags?.unit) return ANGLE_UNIT_PATTERN.test(tags.unit) ? JSON.stringify(name) : [];
    return ANGLE_NAME_PATTERN.test(name) ? `deg(${JSON.stringify(name)})` : [];
  });
}

/**
 * Returns the differences of the angles from the first one, except those that streams already has.
 * @param {Stream[]} streams
 */
export function listAngleDifferences(streams) {
  const [reference, ...others] = listAngles(streams);
  const differences = others.map((angle) => `angle_difference(${angle}, ${reference})`);
  return differences.filter((expression) => !streams.some(({ id }) => id === expression));
}

/**
 * Returns complete expressions for streams, and then a template of each function.
 * @param {Stream[]} streams
 */
export function listSuggestions(streams) {
  return [
    ...listAngleDifferences(streams),
    ...listAngles(streams).map((angle) => `unwrap(${angle})`),
    ...streams.filter((stream) => stream.tags?.nominal && !isQuantity(stream)).map(({ name }) => `per_unit(${JSON.stringify(name)})`),
    ...TEMPLATES,
  ];
}
