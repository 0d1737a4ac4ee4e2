// Draws the operators that do a view's work, and shows which of them other views read too.

import { Graph, layout } from "@dagrejs/dagre";
import { useMemo, useState } from "preact/hooks";
import type { Polled } from "../api/poll";
import type { Status } from "../api/types";
import { bytes, decimal, count, plural } from "../format";
import { Panel } from "../parts/figures";
import { costOf, type Sharing } from "./costs";

const WIDTH = 210;
const HEIGHT = 46;
const UNITS_PER_REM = 13;
const MAX_NAMED = 12;
/** The operators that the graph leaves out, because they keep no state, unless they have been seen to take `MIN_CORES`. */
const SLIGHT = /^(Map|Union|Failures|Repeat)\b/;
/** The least cost that shows in two decimals. */
const MIN_CORES = 0.005;

export function PlanGraph({ view, sharing, status }: { view: string; sharing: Sharing; status: Polled<Status> }) {
  // An operator stays once it has been drawn, so that the graph does not jump about.
  const [costly] = useState(new Set<string>());
  for (const id of sharing.needs.get(view) ?? []) if (costOf(id, status).cores >= MIN_CORES) costly.add(id);
  const graph = useMemo(() => lay(view, sharing, costly), [view, sharing, costly.size]);
  const [chosen, choose] = useState<string>();
  const others = (id: string) => sharing.users.get(id)!.filter((user) => user !== view);

  const box = (id: string) => {
    const { x, y } = graph.node(id);
    const cost = costOf(id, status);
    const shared = others(id).length;
    const label = sharing.plans.operators[id].label;
    const facts = [
      cost.bytes > 0 && bytes(cost.bytes),
      `${decimal(cost.cores, 2)} cores`,
      shared > 0 && `+${plural(shared, "view")}`,
    ];
    return (
      <g
        class={`operator ${shared ? "shared" : ""}`}
        transform={`translate(${x! - WIDTH / 2} ${y! - HEIGHT / 2})`}
        role="button"
        tabindex={0}
        aria-pressed={id === chosen}
        onFocus={() => choose(id)}
      >
        <title>{label}</title>
        <rect width={WIDTH} height={HEIGHT} rx={7} />
        <text x={10} y={19}>
          {label.length > 29 ? `${label.slice(0, 28)}…` : label}
        </text>
        <text x={10} y={36} class="facts">
          {facts.filter(Boolean).join(" · ")}
        </text>
      </g>
    );
  };

  const { width = 0, height = 0 } = graph.graph();
  const named = chosen && graph.hasNode(chosen) ? others(chosen) : undefined;
  return (
    <Panel
      title="What it shares"
      aside={
        <span class="quiet">Tinted operators are shared. Choose one to read it in full and see who shares it.</span>
      }
    >
      {named && (
        <p class="sharers">
          <strong>{sharing.plans.operators[chosen!].label}</strong>
          {named.length ? " is also read by " : " serves this view alone."}
          {named.slice(0, MAX_NAMED).map((name) => (
            <a href={`#views/${encodeURIComponent(name)}`}>{name}</a>
          ))}
          {named.length > MAX_NAMED && `and ${count(named.length - MAX_NAMED)} more.`}
        </p>
      )}
      <svg
        class="plan"
        viewBox={`0 0 ${width} ${height}`}
        style={{ maxWidth: `${width / UNITS_PER_REM}rem`, minWidth: `${(0.6 * width) / UNITS_PER_REM}rem` }}
      >
        {graph.edges().map((edge) => (
          <polyline
            points={graph
              .edge(edge)
              .points!.map(({ x, y }: { x: number; y: number }) => `${x},${y}`)
              .join(" ")}
          />
        ))}
        {graph.nodes().map(box)}
      </svg>
    </Panel>
  );
}

/** Lays out the graph, with the tables at the top and the view at the bottom. */
function lay(view: string, { plans, needs }: Sharing, costly: Set<string>) {
  const graph = new Graph().setGraph({ nodesep: 16, ranksep: 26, marginx: 4, marginy: 4 });
  const isDrawn = (id: string) => costly.has(id) || !SLIGHT.test(plans.operators[id].label);
  const drawnInputs = (id: string): string[] =>
    plans.operators[id].inputs.flatMap((input) => (isDrawn(input) ? [input] : drawnInputs(input)));
  const drawn = (needs.get(view) ?? []).filter(isDrawn);
  drawn.forEach((id) => graph.setNode(id, { width: WIDTH, height: HEIGHT }));
  drawn.forEach((id) => drawnInputs(id).forEach((input) => graph.setEdge(input, id, {})));
  layout(graph);
  return graph;
}
