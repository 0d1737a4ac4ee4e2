// Keeps the text of JSON values in an answer. Parsing one would lose its digits, the order of its keys and its quotes.

import type { Answer } from "./types";

export function isJson(type: string): boolean {
  return /^jsonb?(\[\])?$/.test(type);
}

/** Replaces each value in the JSON columns of `answer` by its text in the `response`. */
export function keepJsonText({ columns, rows }: Answer, response: string): void {
  if (!columns.some(({ type }) => isJson(type))) return;
  let [depth, row, column, from, isInString, isInRows] = [0, 0, 0, 0, false, false];
  for (const { 0: mark, index } of response.matchAll(/\\.|["[\]{},]/g)) {
    if (mark === '"') isInString = !isInString;
    if (isInString || mark === '"') continue;
    if (depth === 1) isInRows = response.endsWith('"rows":', index);
    if (isInRows && depth === 3 && (mark === "," || mark === "]")) {
      if (isJson(columns[column].type) && rows[row][column] !== null) rows[row][column] = response.slice(from, index);
      [row, column, from] = mark === "," ? [row, column + 1, index + 1] : [row + 1, 0, 0];
    }
    if (depth === 2) from = index + 1;
    depth += Number("[{".includes(mark)) - Number("]}".includes(mark));
  }
}
