// Reads and writes JSON without losing a digit. A `json` or `jsonb` value may hold a number of any length, which
// `JSON.parse` would round.

/** An escape, a quote or a number. A pattern for a whole string would overflow the stack on a long one. */
const TOKEN = /\\.|"|-?\d[\d.eE+-]*/g;
/** JavaScript keeps any number of up to 15 digits and a usual size. This finds the others, and rarely something in a string. */
const LONG_NUMBER = /[,:[]\s*-?([\d.]{16}|[\d.]{1,15}[eE][+-]?\d{3})/;
/** A float in this form is meant to be read as the nearest one, whatever digits JavaScript would print for that. */
const FLOAT = /^-?\d(\.\d{1,16})?e/;
/** Marks a number that has been put in quotes for a moment. It is random, so no value in a row begins with it. */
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

/** Writes JSON in which a `bigint` is a number. Bytes, `NaN` and the infinities are strings, which a column reads as its type. */
export function toJson(value: unknown): string {
  const text = JSON.stringify(value, function (this: Record<string, unknown>, key: string, part: unknown) {
    // `part` has been through `toJSON`, which makes an object of a `Buffer` and null of an invalid `Date`.
    const given = this[key];
    if (typeof part === "bigint") return `${MARK}${part}`;
    if (typeof part === "number" && !Number.isFinite(part)) return String(part);
    if (given instanceof Uint8Array || given instanceof ArrayBuffer) {
      const bytes = given instanceof Uint8Array ? given : new Uint8Array(given);
      return `\\x${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
    }
    if (ArrayBuffer.isView(part) && Symbol.iterator in part) return Array.from(part as Iterable<unknown>);
    const isOpaque = [Map, Set, DataView, Error, Promise, RegExp].some((kind) => part instanceof kind);
    if (isOpaque || (given instanceof Date && part === null)) {
      throw new TypeError(`${given} cannot be sent, since JSON would leave out its value.`);
    }
    return part;
  });
  return text.includes(MARK) ? text.replace(new RegExp(`"${MARK}(-?\\d+)"`, "g"), "$1") : text;
}

function isRounded(token: string): boolean {
  const significant = (number: string) => number.replace(/e.*|\D/gi, "").match(/[1-9](\d*[1-9])?/)?.[0];
  if (!LONG_NUMBER.test(`,${token}`)) return false;
  if (FLOAT.test(token) && Number.isFinite(Number(token)) && Number(token) !== 0) return false;
  const printed = String(Number(token));
  return printed !== token && significant(printed) !== significant(token);
}
