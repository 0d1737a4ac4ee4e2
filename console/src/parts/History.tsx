// Charts of the last hour's freshness, input and memory, which share one cursor.

import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { client } from "../api/client";
import { usePoll } from "../api/poll";
import type { History as Recorded, HistoryPoint } from "../api/types";
import { bytes, clock, rem, roughly, span } from "../format";
import { STALE_MS } from "./figures";

const BLUE = "#3b7cf5";
const RED = "#e5484d";
/** The axis covers at least this long, so that a new cluster's first points are not stretched over the whole chart. */
const MIN_SPAN_S = 120;

type Measure = {
  title: string;
  read(point: HistoryPoint, stepMs: number): number;
  format(value: number): string;
  /** The value beyond which the chart turns red. */
  limit?: number;
};

const MEASURES = {
  freshness: { title: "Age of the oldest answer", read: (point) => point.freshness_ms, format: span, limit: STALE_MS },
  input: { title: "Rows accepted a second", read: (point, stepMs) => (1000 * point.rows) / stepMs, format: roughly },
  memory: { title: "Memory of all nodes", read: (point) => point.memory_bytes, format: bytes },
} satisfies Record<string, Measure>;

/** Draws the measures with these names, or all three. */
export function History({ only }: { only?: (keyof typeof MEASURES)[] }) {
  const recorded = usePoll(() => client.get<Recorded>("/v1/history"), 2500).latest ?? { step_ms: 1, points: [] };
  return (
    <div class="history">
      {(only?.map((name) => MEASURES[name]) ?? Object.values(MEASURES)).map((measure) => (
        <Chart measure={measure} recorded={recorded} />
      ))}
    </div>
  );
}

function Chart({ measure, recorded: { step_ms, points } }: { measure: Measure; recorded: Recorded }) {
  const holder = useRef<HTMLDivElement>(null);
  const pointed = useRef<HTMLSpanElement>(null);
  const plot = useRef<uPlot>(null);
  const { title, format, limit = Infinity } = measure;
  const values = points.map((point) => measure.read(point, step_ms));
  const peak = Math.max(0, ...values);

  useEffect(() => {
    const size = () => ({ width: holder.current!.clientWidth, height: 8 * rem() });
    const chart = new uPlot({ ...size(), ...options(measure, pointed.current!) }, [[], []], holder.current!);
    const observer = new ResizeObserver(() => holder.current && chart.setSize(size()));
    observer.observe(holder.current!);
    plot.current = chart;
    return () => (observer.disconnect(), chart.destroy());
  }, []);

  useEffect(() => {
    // A missing step is a time when no gateway was running, and is drawn as a gap.
    const drawn = points.flatMap(({ time }, at): [number, number | null][] => {
      const gap: [number, null][] = at && time - points[at - 1].time > step_ms ? [[time - step_ms, null]] : [];
      return [...gap, [time, values[at]]];
    });
    plot.current!.setData([drawn.map(([time]) => time / 1000), drawn.map(([, value]) => value)]);
  }, [points]);

  const latest = values.at(-1);
  return (
    <section class={`panel trend ${(latest ?? 0) > limit ? "bad" : ""}`}>
      <header>
        <div>
          <h2 class="quiet">{title}</h2>
          <strong>{latest === undefined ? "–" : format(latest)}</strong>
        </div>
        <div class="peak quiet">
          {latest !== undefined && (
            <span
              class={peak > limit ? "bad" : ""}
            >{`peak ${format(peak)} at ${clock(points[values.indexOf(peak)].time)} UTC`}</span>
          )}
          <span ref={pointed} />
        </div>
      </header>
      <div ref={holder} />
    </section>
  );
}

function options({ format, limit }: Measure, pointed: HTMLElement): Omit<uPlot.Options, "width" | "height"> {
  const axis = { font: `${0.85 * rem()}px Inter, system-ui`, stroke: "#868fa0", ticks: { show: false }, gap: 7 };
  // The line is red above the limit, and blue below it.
  const paint = (opacity: string) => (chart: uPlot) => {
    const edge = limit === undefined || chart.scales.y.max == null ? -1 : chart.valToPos(limit, "y", true);
    if (!(edge > 0)) return BLUE + opacity;
    const gradient = chart.ctx.createLinearGradient(0, edge - 1, 0, edge);
    gradient.addColorStop(0, RED + opacity);
    gradient.addColorStop(1, BLUE + opacity);
    return gradient;
  };
  const describe = ({ cursor: { idx }, data }: uPlot) => {
    const value = idx == null ? null : data[1][idx];
    pointed.textContent = value == null ? "" : `${format(value)} at ${clock(1000 * data[0][idx!])} UTC`;
  };
  return {
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "history" } },
    padding: [8, 20, 0, 0],
    tzDate: (seconds) => uPlot.tzDate(new Date(1000 * seconds), "Etc/UTC"),
    scales: {
      x: { range: (_, min, max) => (max == null ? [0, 1] : [Math.min(min, max - MIN_SPAN_S), max]) },
      y: { range: (_, __, max) => [0, Math.max(1.15 * max, limit ? limit / 4 : 1)] },
    },
    axes: [
      {
        ...axis,
        size: 2 * rem(),
        space: 5 * rem(),
        grid: { show: false },
        incrs: [60, 120, 300, 600, 900, 1800],
        values: (_, times) => times.map((time) => clock(1000 * time).slice(0, 5)),
      },
      {
        ...axis,
        size: 4.6 * rem(),
        space: 2 * rem(),
        grid: { stroke: "#868fa022", width: 1 },
        values: (_, values) => values.map(format),
      },
    ],
    series: [{}, { stroke: paint(""), fill: paint("22"), width: 1.5, points: { show: false } }],
    hooks: { setCursor: [describe] },
  };
}
