// Formats numbers and times for display. Times are shown in UTC, as the engine stores them.

const grouped = new Intl.NumberFormat("en");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** What is shown for a figure that is not known, which is held as `NaN`. */
const UNKNOWN = "–";

export const count = (value: number) => (Number.isNaN(value) ? UNKNOWN : grouped.format(Math.round(value)));
export const roughly = (value: number) => (Number.isNaN(value) ? UNKNOWN : short.format(value));
export const decimal = (value: number, digits: number): string =>
  Number.isNaN(value) ? UNKNOWN : value.toFixed(digits);
export const percent = (share: number) => `${Math.round(100 * share)}%`;
export const plural = (value: number, noun: string) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const clock = (ms: number) => new Date(ms).toISOString().slice(11, 19);
export const sum = (values: number[]) => values.reduce((total, value) => total + value, 0);

export function bytes(value: number) {
  if (Number.isNaN(value)) return UNKNOWN;
  const power = Math.min(Math.floor(Math.log10(Math.max(value, 1)) / 3), 4);
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function span(ms: number) {
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 60_000) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  const minutes = Math.floor(ms / 60_000);
  const hours = Math.floor(minutes / 60);
  if (hours >= 48) return `${Math.floor(hours / 24)} days`;
  return [hours && `${hours} h`, minutes % 60 && `${minutes % 60} min`].filter(Boolean).join(" ");
}

/** Writes a duration that is a setting, and so must not be rounded. */
export function exactSpan(ms: number): string {
  const days = ms >= 48 * 3_600_000 ? Math.floor(ms / 86_400_000) : 0;
  const amounts = {
    days,
    h: Math.floor(ms / 3_600_000) - 24 * days,
    min: Math.floor(ms / 60_000) % 60,
    s: (ms % 60_000) / 1000,
  };
  const parts = Object.entries(amounts).filter(([, amount]) => amount);
  return parts.map(([unit, amount]) => `${amount} ${unit}`).join(" ") || "0 s";
}

/** Lists the first few names, and counts the rest. */
export function some(names: string[], most = 4) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${count(names.length - most)} more` : "");
}

/** Writes a name, which may begin with a schema, as SQL needs it. */
export function identifier(name: string) {
  const quoted = (part: string) => (/^[a-z_][a-z0-9_]*$/.test(part) ? part : `"${part.replaceAll('"', '""')}"`);
  // Only the first dot parts a schema from a name.
  return name
    .split(/(?<=^[^.]*)\./)
    .map(quoted)
    .join(".");
}

/** Whether `text` has what is `sought`, in any case. The quotes that SQL needs around a name are not a part of it. */
export function matches(text: string, sought: string): boolean {
  const plain = (it: string) => it.toLowerCase().replaceAll('"', "");
  return plain(text).includes(plain(sought));
}

/** Starts each clause of a query's outermost level on a line of its own. */
export function byClause(sql: string) {
  // A break could change the meaning of a comment, or of a string in dollar quotes or with escapes.
  if (/--|\/\*|\$|\\/.test(sql)) return sql;
  let depth = 0;
  const marks =
    /'[^']*'|"[^"]*"|[()]| (?=(?<!DISTINCT )FROM |WHERE |GROUP BY |HAVING |ORDER BY |LIMIT |UNION |EMIT FINAL|(?:LEFT |RIGHT |FULL |CROSS |(?<!(?:LEFT|RIGHT|FULL|CROSS|OUTER|INNER) ))JOIN )/g;
  return sql.replace(marks, (mark) => {
    depth += Number(mark === "(") - Number(mark === ")");
    return mark === " " && depth === 0 ? "\n" : mark;
  });
}

/** The address of the page that shows the object with this `name`. */
export const link = (page: string, name: string) => `#${page}/${encodeURIComponent(name)}`;

/** Returns the pixels in one rem. Charts are sized in pixels, and must scale with the screen like the rest of the page. */
export const rem = () => parseFloat(getComputedStyle(document.documentElement).fontSize);

export const isNumeric = (type: string) => /^(smallint|integer|bigint|real|double|numeric)/.test(type);
export const isTemporal = (type: string) => /^(timestamp|date)/.test(type);
