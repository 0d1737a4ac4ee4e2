// The Cluster page, which shows any problems with their remedies, the last hour, and the state of every node.

import { useRedraws } from "../api/live";
import { isOverdue, type Polled, useInputs, useNodes, useStatus } from "../api/poll";
import type { Catalog, ClusterNode, Status, WorkerNode } from "../api/types";
import { bytes, count, percent, plural, span, sum } from "../format";
import { Bar, Panel, STALE_MS } from "../parts/figures";
import { History } from "../parts/History";
import { Problems } from "../parts/Problems";
import { Refused } from "../parts/Refused";
import { PolledPage, Waiting } from "../parts/states";
import { Zones } from "../parts/Zones";
import { areCostsKnown } from "./costs";
import { isDiskLow, isFaulty, isLogFaulty, type Problem, problemsOf } from "./problems";

/** With more shards than this, each shard is shown as a line instead of a card, and only faulty workers are listed. */
const MAX_CARDS = 3;

/** A worker, and how busy each of its threads is. */
type Loaded = WorkerNode & { loads: number[] };

export function Cluster({ catalog }: { catalog?: Catalog }) {
  const status = useStatus();
  const nodes = useNodes();
  const inputs = useInputs();
  if (!status.latest && status.failure?.status === 0)
    return (
      <main class="cluster">
        <Problems problems={[unreachable(status.failure.message)]} />
      </main>
    );
  if (!status.latest || !nodes.latest)
    return <Waiting what="Asking the nodes" failure={status.failure ?? nodes.failure} />;

  const shards = withLoads(status);
  const loads = shards.flat().flatMap((node) => node.loads);
  const problems = status.failure
    ? [unreachable(status.failure.message)]
    : problemsOf(status.latest, nodes.latest, catalog);
  const facts = [
    `${count(nodes.latest.filter((node) => node.state === "up").length)} of ${plural(nodes.latest.length, "node")} up`,
    plural(status.latest.views.length, "view"),
    ...(areCostsKnown(status.latest)
      ? [
          `${bytes(sum(shards.flat().map(bytesOf)))} of state`,
          `${sum(loads).toFixed(1)} cores at work`,
          `busiest thread ${percent(Math.min(Math.max(0, ...loads), 1))}`,
        ]
      : ["state and load unknown"]),
  ];
  return (
    <PolledPage class="cluster" polled={[status]}>
      <Verdict status={status} problems={problems} facts={facts} />
      <Problems problems={problems} />
      <History />
      <div class="halves">
        <Nodes nodes={nodes} shards={shards} />
        <div class="column">
          <Zones nodes={nodes.latest} />
          <Panel title="Replicas" aside={<span class="quiet">Each block is a thread, filled by how busy it is.</span>}>
            <div class={`shards ${shards.length > MAX_CARDS ? "dense" : ""}`}>
              {shards.map((shard, number) => (
                <Shard nodes={shard} name={shards.length > 1 ? `${number}` : ""} />
              ))}
            </div>
          </Panel>
          <Refused refusals={inputs.latest?.flatMap((input) => input.refusals)} />
        </div>
      </div>
    </PolledPage>
  );
}

/** Sums up the cluster's health. Without a recent `status` that is unknown, unless something is known to be wrong. */
function Verdict({ status, problems, facts }: { status: Polled<Status>; problems: Problem[]; facts: string[] }) {
  useRedraws();
  const isUnknown = isOverdue(status);
  return (
    <div class={`verdict ${problems[0]?.tone ?? (isUnknown ? "bad" : "good")}`} role="status">
      <span class="dot" />
      <strong>{problems.length ? "Needs attention" : isUnknown ? "Waiting for an answer" : "All is well"}</strong>
      {!isUnknown && <span class="quiet">{facts.join(" · ")}</span>}
    </div>
  );
}

function unreachable(evidence: string): Problem {
  const advice =
    "Check your own connection, and then that a gateway is running. Any figures on this page are out of date.";
  return { tone: "bad", title: "No gateway answers", evidence, advice };
}

function Nodes({ nodes: { latest, earlier }, shards }: { nodes: Polled<ClusterNode[]>; shards: Loaded[][] }) {
  const before = new Map(earlier?.value.map((node) => [node.name, node.usage?.cpu_s]));
  const workers = new Map(shards.flat().map((worker) => [worker.name, worker]));
  const listed = latest!.filter((node) => shards.length <= MAX_CARDS || node.role !== "worker" || isFaulty(node));
  const line = (node: ClusterNode) => {
    const { name, host, zone, usage } = node;
    const current = node.state === "up" ? usage : null;
    const [text, tone] = conditionOf(node, isLogFaulty(latest!), workers.get(name));
    const cpuBefore = before.get(name);
    return (
      <tr key={name}>
        <td>{name}</td>
        <td>
          <span class={`badge ${tone}`} title={node.trouble ?? ""}>
            {text}
          </span>
        </td>
        <td class="quiet clipped">{zone ? `${zone.name} · ${host}` : host}</td>
        <td class="number">
          {current && cpuBefore ? (Math.max(current.cpu_s - cpuBefore, 0) / earlier!.seconds).toFixed(2) : "–"}
        </td>
        <td class="number">{current ? bytes(current.memory_bytes) : "–"}</td>
        <td class="gauge narrow">
          {usage && (
            <Bar
              share={1 - usage.free_disk_bytes / usage.disk_bytes}
              tone={`track ${usage.is_disk_full ? "bad" : isDiskLow(node) ? "warn" : ""}`}
            />
          )}
        </td>
        <td class="number">{usage ? bytes(usage.free_disk_bytes) : "–"}</td>
      </tr>
    );
  };
  const unlisted = latest!.length - listed.length;
  return (
    <Panel
      title="Nodes"
      aside={unlisted > 0 && <span class="quiet">{plural(unlisted, "healthy worker")} not listed</span>}
    >
      <table>
        <thead>
          <tr>
            <th>Node</th>
            <th>State</th>
            <th>Host</th>
            <th class="number">Cores</th>
            <th class="number">Memory</th>
            <th>Disk</th>
            <th class="number">Free</th>
          </tr>
        </thead>
        <tbody>{listed.toSorted((a, b) => Number(isFaulty(b)) - Number(isFaulty(a))).map(line)}</tbody>
      </table>
    </Panel>
  );
}

/** Returns a node's state in a word or two, and its tone. */
function conditionOf({ state, trouble, usage }: ClusterNode, isLogFaulty: boolean, worker?: WorkerNode) {
  if (state !== "up") return [state === "down" ? "down" : "not answering", "bad"];
  if (usage?.is_disk_full) return ["disk full", "bad"];
  if (trouble && isLogFaulty) return ["up", ""];
  return trouble || (worker && !worker.is_in_order) ? ["not caught up", "warn"] : ["healthy", "good"];
}

function Shard({ nodes, name }: { nodes: Loaded[]; name: string }) {
  const replicas = Map.groupBy(nodes, (node) => node.replica ?? (node.is_up ? "spare" : "down"));
  const replica = ([leader, members]: [string, Loaded[]]) => {
    const { lag_ms, checkpoint_age_ms } = members.find((node) => node.name === leader) ?? {};
    const isReplica = members[0].replica;
    const tone = leader === "down" || (isReplica && (lag_ms ?? Infinity) > STALE_MS) ? "bad" : "";
    return (
      <div class={`replica ${tone} ${isReplica ? "" : leader}`} key={leader}>
        <header>
          <strong>
            {members.length > 3
              ? `${members[0].name} and ${members.length - 1} more`
              : members.map((node) => node.name).join(", ")}
          </strong>
          <span class="lag">
            {!isReplica ? (leader === "down" ? "no answer" : leader) : lag_ms == null ? "starting" : span(lag_ms)}
          </span>
        </header>
        <div class="workers">
          {members.flatMap(({ name, loads }) =>
            (loads.length ? loads : [0]).map((load) => (
              <span title={`${name}: ${percent(load)} busy`} style={{ "--load": percent(Math.min(load, 1)) }} />
            )),
          )}
        </div>
        {isReplica && (
          <p class="quiet">
            {bytes(sum(members.map(bytesOf)))} ·{" "}
            {checkpoint_age_ms == null ? "no checkpoint yet" : `checkpoint ${span(checkpoint_age_ms)} old`}
          </p>
        )}
      </div>
    );
  };
  return (
    <div class="shard">
      {name && <span class="quiet name">{name}</span>}
      {[...replicas].sort(([, [a]], [, [b]]) => Number(!a.replica) - Number(!b.replica)).map(replica)}
    </div>
  );
}

function withLoads({ latest, earlier }: Polled<Status>): Loaded[][] {
  const before = new Map(earlier?.value.shards.flat().map((node) => [node.name, node.workers]));
  const loaded = (node: WorkerNode) => {
    const load = (busy_s: number, then = busy_s) => Math.max(busy_s - then, 0) / (earlier?.seconds ?? 1);
    return { ...node, loads: node.workers.map(({ busy_s }, at) => load(busy_s, before.get(node.name)?.[at]?.busy_s)) };
  };
  return latest!.shards.map((shard) => shard.map(loaded));
}

function bytesOf(node: WorkerNode) {
  return sum(node.workers.map((worker) => worker.bytes));
}
