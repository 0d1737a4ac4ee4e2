// Shows any rows as a table or as a chart.

import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { Column, Item, Row, SortKey } from "../api/types";
import { count, isNumeric, isTemporal, plural, rem, roughly } from "../format";
import { Empty } from "./states";

export const PAGE_ROWS = 500;
/** For some types, a function from a value's text to something that `<` compares as the engine does. */
const EXACT_READERS: Record<string, (text: string) => bigint | string> = {
  smallint: BigInt,
  integer: BigInt,
  bigint: BigInt,
  boolean: String,
  // The engine orders text by code points, but `<` goes by UTF-16 units. The two differ only beyond the surrogates.
  text: (text) =>
    text.replace(/[\u{e000}-\u{10ffff}]/gu, (it) => `\uffff${it.codePointAt(0)!.toString(16).padStart(6, "0")}`),
};
const COLOURS = ["#3b7cf5", "#e8853a", "#1fa37a", "#b565d8"];

type Props = { columns: Column[]; rows: Row[] };

export function RowTable({ columns, rows }: Props) {
  if (!rows.length) return <Empty>No rows.</Empty>;
  const classes = columns.map(({ type }) => (isNumeric(type) ? "number" : ""));
  return (
    <>
      <table class="rows">
        <thead>
          <tr>
            {columns.map(({ name, type }, at) => (
              <th class={classes[at]} title={type}>
                {name}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.slice(0, PAGE_ROWS).map((row) => (
            <tr>
              {columns.map(({ type }, at) => (
                <td class={row[at] === null ? `${classes[at]} quiet` : classes[at]}>{cellText(row[at], type)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > PAGE_ROWS && <Empty>and {count(rows.length - PAGE_ROWS)} more rows</Empty>}
    </>
  );
}

/** Draws a line chart if the first column is a time, and otherwise a bar for each row. */
export function RowChart({ columns, rows }: Props) {
  const holder = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>(null);
  const labels = useRef<string[]>([]);
  const figures = useRef<string[][]>([]);
  const overTime = isTemporal(columns[0].type);
  const numeric = columns.flatMap(({ type }, at) => (isNumeric(type) && (at > 0 || columns.length === 1) ? [at] : []));
  const plotted = numeric.slice(0, overTime ? COLOURS.length : 1);

  useEffect(() => {
    if (!holder.current) return;
    const size = () => ({ width: holder.current!.clientWidth, height: 24 * rem() });
    const names = plotted.map((at) => columns[at].name);
    const chart = new uPlot(
      { ...size(), ...options(columns[0].name, names, overTime ? null : labels, figures) },
      [],
      holder.current,
    );
    const observer = new ResizeObserver(() => holder.current && chart.setSize(size()));
    observer.observe(holder.current);
    plot.current = chart;
    return () => (observer.disconnect(), chart.destroy());
  }, [JSON.stringify(columns)]);

  useEffect(() => {
    const dated = () => sorted(rows, columns, []).filter(([time]) => isDated(time));
    const shown = overTime ? dated() : rows;
    labels.current = shown.map(([label]) => text(label));
    figures.current = shown.map((row) => plotted.map((at) => text(row[at])));
    const across = shown.map(([time], at) => (overTime ? Date.parse(time as string) / 1000 : at));
    plot.current?.setData([
      across,
      ...plotted.map((at) => shown.map((row) => (isDrawable(row[at]) ? Number(row[at]) : null))),
    ]);
  });

  if (!plotted.length) return <Empty>There is no column of numbers to draw.</Empty>;
  const undated = overTime ? rows.filter(([time]) => !isDated(time)).length : 0;
  const endless = rows.flatMap((row) => plotted.filter((at) => row[at] !== null && !isDrawable(row[at]))).length;
  return (
    <>
      <div class="chart" ref={holder} />
      {undated > 0 && <Empty>The chart leaves out {plural(undated, "row")} with no time.</Empty>}
      {endless > 0 && <Empty>The chart leaves out {plural(endless, "value")} of infinity or NaN.</Empty>}
    </>
  );
}

/** Whether `sorted` puts the rows of a view in its `ORDER BY`. Only the engine knows the order of other types. */
export function isSortable({ columns, order = [], has_hidden_order }: Item) {
  return !has_hidden_order && order.every(({ column }) => columns[column].type in EXACT_READERS);
}

/** Sorts rows by `order` and then by each column, as the engine would list them if they are `isSortable`. */
export function sorted(rows: Row[], columns: Column[], order: SortKey[]) {
  const keys = [...order, ...columns.map((_, column) => ({ column, descending: false, nulls_first: false }))];
  const readers = columns.map(
    ({ type }) => EXACT_READERS[type] ?? (isNumeric(type) ? readNumber : isTemporal(type) ? readTime : String),
  );
  const compare = (a: Row, b: Row) => {
    for (const { column, descending, nulls_first } of keys) {
      if (a[column] === b[column]) continue;
      if (a[column] === null || b[column] === null) return (a[column] === null) === nulls_first ? -1 : 1;
      const [x, y] = [a, b].map((row) => readers[column](text(row[column])));
      if (x !== y) return x < y !== descending ? -1 : 1;
    }
    return 0;
  };
  return rows.toSorted(compare);
}

function options(
  across: string,
  names: string[],
  labels: { current: string[] } | null,
  figures: { current: string[][] },
): Omit<uPlot.Options, "width" | "height"> {
  const axis = {
    font: `${rem()}px system-ui`,
    space: 6 * rem(),
    size: 4 * rem(),
    stroke: "#868fa0",
    grid: { stroke: "#868fa022" },
    ticks: { show: false },
  };
  const label = (at: number) => labels?.current[at] ?? "";
  const bars = { paths: uPlot.paths.bars!({ size: [0.7, 60] }), points: { show: false } };
  const series = names.map((name, at) => ({
    label: name,
    value: (_: uPlot, __: number, ___: number, row: number | null) => figures.current[row ?? -1]?.[at] ?? "–",
    stroke: COLOURS[at],
    ...(labels ? { ...bars, fill: COLOURS[at] } : { width: 2 }),
  }));
  return {
    tzDate: (seconds) => uPlot.tzDate(new Date(1000 * seconds), "Etc/UTC"),
    scales: labels
      ? {
          x: { time: false, range: (_, min, max) => [min - 0.6, max + 0.6] },
          y: { range: (_, min, max) => [Math.min(min, 0), Math.max(max, 0) * 1.05] },
        }
      : {},
    axes: [
      labels ? { ...axis, grid: { show: false }, values: (_, places) => places.map(label) } : axis,
      { ...axis, values: (_, values) => values.map(roughly) },
    ],
    series: [labels ? { label: across, value: (_, at) => label(at) } : { label: across }, ...series],
  };
}

function text(value: unknown) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** The engine sorts `NaN` after every number. */
function readNumber(text: string): number {
  return text === "NaN" ? Infinity : Number(text);
}

function readTime(text: string): number {
  return text.endsWith("infinity") ? Number(text.replace("i", "I")) : Date.parse(text);
}

function isDated(time: unknown): boolean {
  return time !== null && !text(time).endsWith("infinity");
}

function isDrawable(value: unknown): boolean {
  return value !== null && Number.isFinite(Number(value));
}

function cellText(value: unknown, type: string): string {
  if (Array.isArray(value)) return `{${value.map((it) => elementText(it, type.replace(/\[\]$/, ""))).join(",")}}`;
  // The API writes a timestamp without a zone as if it were in UTC.
  return /^timestamp(\(\d\))?( without time zone)?$/.test(type) ? text(value).replace(/Z$/, "") : text(value);
}

/** Writes an element of an array as PostgreSQL does. */
function elementText(value: unknown, type: string): string {
  if (value === null) return "NULL";
  const plain = cellText(value, type);
  return /^$|^null$|[\s{},"\\]/i.test(plain) ? `"${plain.replace(/["\\]/g, "\\$&")}"` : plain;
}
