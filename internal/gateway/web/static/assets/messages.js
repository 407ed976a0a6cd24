// The server's messages name parameters of the HTTP API. This module restates them in terms of the page's controls.

/** @type {[RegExp, string][]} The last one removes any other advice about a parameter that the page lacks. */
const REPLACEMENTS = [
  [/; pass a tolerance.*/, ". The command phasordb export --tolerance can pair them."],
  [/, so their aggregate excludes width.*/, ", so this view cannot summarize them"],
  [/; pass rate$/, "; fill in “Frames each second”"],
  [/pass relative_to=median/, "choose “a fraction of the stream's median”"],
  [/relative_to=median/, "the search"],
  [/pass an absolute threshold/, "choose “an absolute value”"],
  [/start, end and width must be multiples of .*/, "choose a longer interval"],
  [/use wider windows, /, "use "],
  [/(need|allow only) exclude_status=(bad or )?none/, "are shown only with “Flagged values”"],
  [/, (or pass exclude_status=none|which exclude_status=none omits)/, ""],
  [/; [^;"]*(\b(exclude_status|max_windows|max_gap|tolerance|time_unit)\b|\b(mean|interpolation)=)[^;"]*/g, ""],
];

/** @param {string} message An error or a warning of the server. */
export const adaptMessage = (message) => REPLACEMENTS.reduce((text, [pattern, replacement]) => text.replace(pattern, replacement), message);
