// Draws how rows flow from sources, through tables and views, to sinks.

import { Graph, layout } from "@dagrejs/dagre";
import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import { useStatus } from "../api/poll";
import type { Catalog, Status } from "../api/types";
import { count, link } from "../format";
import { Panel } from "../parts/figures";
import { Empty, NoTables, PolledPage, Waiting } from "../parts/states";
import { connectorStanding, presentOf, type Standing, viewStanding } from "./standing";

const WIDTH = 200;
const HEIGHT = 46;
const UNITS_PER_REM = 13;
/** A graph with more stages than this is unreadable, so its healthy views that nothing reads are drawn as one box. */
const MAX_STAGES = 16;
const MAX_LETTERS = 22;

type Kind = "source" | "table" | "view" | "sink";
/** A box in the graph. Connectors have names of their own, so their ids begin with their kind. */
type Stage = {
  id: string;
  kind: Kind;
  name: string;
  inputs: string[];
  standing?: Standing;
  href: string;
  isGroup?: true;
};

export function Lineage({ catalog, chosen }: { catalog: Catalog; chosen?: string }) {
  const status = useStatus();
  if (!status.latest) return <Waiting what="Asking the workers" failure={status.failure} />;
  return (
    <PolledPage class="single" polled={[status]}>
      <LineageGraph catalog={catalog} status={status.latest} focus={chosen}>
        <select
          aria-label="Show the lineage of"
          value={chosen}
          onChange={(e) => (location.hash = link("lineage", e.currentTarget.value))}
        >
          <option value="">Everything</option>
          {catalog.items
            .map(({ name }) => name)
            .sort()
            .map((name) => (
              <option>{name}</option>
            ))}
        </select>
      </LineageGraph>
    </PolledPage>
  );
}

type GraphProps = { catalog: Catalog; status: Status; focus?: string; children?: ComponentChildren };

/** With a `focus`, only what that stage depends on and what depends on it are drawn. */
export function LineageGraph({ catalog, status, focus, children }: GraphProps) {
  const all = stagesOf(catalog, status);
  const stages = grouped(focus ? relatives(all, focus) : all, focus);
  const graph = useMemo(() => lay(stages), [JSON.stringify(stages.map(({ id, inputs }) => [id, inputs]))]);
  const { width = 0, height = 0 } = graph.graph();

  const box = ({ id, kind, name, standing, href, isGroup }: Stage) => {
    const { x, y } = graph.node(id);
    return (
      <a href={href} key={id}>
        <g
          class={`stage ${kind} ${standing?.tone ?? ""}`}
          aria-current={id === focus}
          transform={`translate(${x! - WIDTH / 2} ${y! - HEIGHT / 2})`}
        >
          <title>{name}</title>
          {isGroup && <rect x={4} y={4} width={WIDTH} height={HEIGHT} rx={7} />}
          <rect width={WIDTH} height={HEIGHT} rx={7} />
          <rect class="kind" x={9} y={10} width={3} height={HEIGHT - 20} rx={1.5} />
          <text x={20} y={20} class="name">
            {name.length > MAX_LETTERS ? `${name.slice(0, MAX_LETTERS - 1)}…` : name}
          </text>
          <text x={20} y={36} class="facts">
            {isGroup ? standing?.text : [kind, standing?.text].filter(Boolean).join(" · ")}
          </text>
        </g>
      </a>
    );
  };
  const curve = ({ v, w }: { v: string; w: string }) => {
    const from = graph.node(v);
    const to = graph.node(w);
    // An edge that skips a column passes through the gap that the layout has left for it there.
    const passes = graph
      .edge(v, w)
      .points!.slice(1, -1)
      .filter((_: unknown, at: number) => at % 2 === 1);
    const stops = passes.flatMap(({ x, y }: { x: number; y: number }) => [
      [x - WIDTH / 2, y],
      [x + WIDTH / 2, y],
    ]);
    const points: number[][] = [[from.x! + WIDTH / 2, from.y!], ...stops, [to.x! - WIDTH / 2 - 5, to.y!]];
    const steps = points.slice(1).map(([x, y], at) => {
      const middle = (points[at][0] + x) / 2;
      return `C${middle},${points[at][1]} ${middle},${y} ${x},${y}`;
    });
    return <path class="flow" d={`M${points[0]} ${steps.join(" ")}`} marker-end="url(#arrow)" />;
  };

  const legend = (["source", "table", "view", "sink"] as const).map((kind) => (
    <span class={`key ${kind}`}>{kind}</span>
  ));
  return (
    <Panel
      title="Lineage"
      aside={
        <>
          {legend}
          {children}
        </>
      }
    >
      {!stages.length ? (
        <Empty>{focus ? `There is no table or view called ${focus}.` : <NoTables />}</Empty>
      ) : (
        <svg
          class="lineage"
          viewBox={`0 0 ${width} ${height}`}
          style={{ maxWidth: `${width / UNITS_PER_REM}rem`, minWidth: `${(0.6 * width) / UNITS_PER_REM}rem` }}
        >
          <marker
            id="arrow"
            viewBox="0 0 6 6"
            refX={1}
            refY={3}
            markerWidth={6}
            markerHeight={6}
            markerUnits="userSpaceOnUse"
          >
            <path d="M0,0 L6,3 L0,6 z" />
          </marker>
          {graph.edges().map(curve)}
          {stages.map(box)}
        </svg>
      )}
    </Panel>
  );
}

function stagesOf({ items }: Catalog, cluster: Status): Stage[] {
  const { views, connectors } = cluster;
  const statuses = new Map(views.map((view) => [view.name, view]));
  const feeding = (table: string) =>
    connectors.filter(({ kind, relations, archive_table }) =>
      kind === "source" ? relations.includes(table) : archive_table === table,
    );
  const stages = [
    ...connectors.map((connector): Stage => {
      const { kind, name, relations } = connector;
      const inputs = kind === "sink" ? relations : [];
      return {
        id: `${kind} ${name}`,
        kind,
        name,
        inputs,
        standing: connectorStanding(connector),
        href: link(`${kind}s`, name),
      };
    }),
    ...items.map(({ name, kind, reads = [] }): Stage => {
      if (kind === "table") {
        return {
          id: name,
          kind,
          name,
          inputs: feeding(name).map((connector) => `${connector.kind} ${connector.name}`),
          href: link("tables", name),
        };
      }
      const status = statuses.get(name);
      const standing = status ? viewStanding(status, presentOf(cluster)) : { text: "not materialized", tone: "" };
      return { id: name, kind: "view", name, inputs: reads, standing, href: link(status ? "views" : "lineage", name) };
    }),
  ];
  const ids = new Set(stages.map((stage) => stage.id));
  return stages.map((stage) => ({ ...stage, inputs: stage.inputs.filter((input) => ids.has(input)) }));
}

function relatives(stages: Stage[], focus: string): Stage[] {
  const inputs = new Map(stages.map((stage) => [stage.id, stage.inputs]));
  const edges = stages.flatMap(({ id, inputs }) => inputs.map((input) => ({ input, id })));
  const readers = Map.groupBy(edges, (edge) => edge.input);
  // A set's iterator also visits the elements that are added during the loop.
  const upstream = new Set([focus]);
  for (const id of upstream) inputs.get(id)?.forEach((input) => upstream.add(input));
  const downstream = new Set([focus]);
  for (const id of downstream) readers.get(id)?.forEach((edge) => downstream.add(edge.id));
  const isKept = (id: string) => upstream.has(id) || downstream.has(id);
  return stages.filter(({ id }) => isKept(id)).map((stage) => ({ ...stage, inputs: stage.inputs.filter(isKept) }));
}

function grouped(stages: Stage[], focus?: string): Stage[] {
  const read = new Set(stages.flatMap((stage) => stage.inputs));
  const isMinor = ({ id, kind, standing }: Stage) =>
    kind === "view" && !read.has(id) && id !== focus && !standing?.needsAttention;
  const minor = stages.filter(isMinor);
  if (stages.length <= MAX_STAGES || minor.length < 2) return stages;
  const late = minor.filter(({ standing }) => standing?.tone === "bad").length;
  const group: Stage = {
    id: "the other views",
    kind: "view",
    name: `${count(minor.length)} more views`,
    inputs: [...new Set(minor.flatMap((stage) => stage.inputs))],
    standing: late ? { text: `${count(late)} are late`, tone: "bad" } : { text: "that nothing else reads", tone: "" },
    href: "#views",
    isGroup: true,
  };
  return [...stages.filter((stage) => !isMinor(stage)), group];
}

function lay(stages: Stage[]) {
  const graph = new Graph().setGraph({ rankdir: "LR", nodesep: 12, edgesep: 6, ranksep: 70, marginx: 8, marginy: 8 });
  stages.forEach(({ id }) => graph.setNode(id, { width: WIDTH, height: HEIGHT }));
  stages.forEach(({ id, inputs }) => inputs.forEach((input) => graph.setEdge(input, id, {})));
  layout(graph);
  return graph;
}
