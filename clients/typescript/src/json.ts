// Reads the engine's JSON without losing a digit. A `json` or `jsonb` value may hold a number of any length, which
// `JSON.parse` would round.

/** An escape, a quote or a number. A pattern for a whole string would overflow the stack on a long one. */
const TOKEN = /\\.|"|-?\d[\d.eE+-]*/g;
/** JavaScript keeps any number of up to 15 digits. This finds the longer ones, and rarely something in a string. */
const LONG_NUMBER = /[,:[]\s*-?[\d.]{16}/;
/** A float in this form is meant to be read as the nearest one, whatever digits JavaScript would print for that. */
const FLOAT = /^-?\d(\.\d{1,16})?e/;
/** Marks a number that has been put in quotes for parsing. It is random, so no value in a row begins with it. */
const MARK = `number ${Math.random()} `;

/** Parses `text`. A number that JavaScript would round becomes whatever `exact` makes of its digits. */
export function fromJson<T>(text: string, exact: (digits: string) => unknown): T {
  if (!LONG_NUMBER.test(text)) return JSON.parse(text);
  let isInString = false;
  const marked = text.replace(TOKEN, (token) => {
    if (token === '"') isInString = !isInString;
    return !isInString && isRounded(token) ? `"${MARK}${token}"` : token;
  });
  if (marked.length === text.length) return JSON.parse(text);
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(MARK) ? exact(value.slice(MARK.length)) : value,
  );
}

function isRounded(token: string): boolean {
  const significant = (number: string) => number.replace(/e.*|\D/gi, "").match(/[1-9](\d*[1-9])?/)?.[0];
  if (token.length < 16 || FLOAT.test(token)) return false;
  const printed = String(Number(token));
  return printed !== token && significant(printed) !== significant(token);
}
