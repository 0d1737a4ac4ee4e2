// The Cluster page, which shows health and any problems. Each shard is one line, so a thousand nodes fit on a screen.

import { client } from "../api/client";
import { type Polled, useInputs, usePoll } from "../api/poll";
import type { Input, OtherNode, Status, WorkerNode } from "../api/types";
import { bytes, count, percent, plural, roughly, span, sum } from "../format";
import { Panel, STALE_MS, Tile } from "../parts/figures";
import { Empty, Waiting } from "../parts/states";

const MAX_NAMED = 5;
/** With more shards than this, each shard is shown as a line instead of a card. */
const MAX_CARDS = 3;

/** A worker, and how busy each of its threads is. */
type Loaded = WorkerNode & { loads: number[] };

export function Cluster() {
  const status = usePoll(() => client.get<Status>("/v1/status"), 1500);
  const others = usePoll(() => client.get<OtherNode[]>("/v1/nodes"), 4000).latest ?? [];
  const inputs = useInputs();
  if (!status.latest || !status.earlier) return <Waiting what="Asking the nodes" failure={status.failure} />;

  const shards = withLoads(status);
  const nodes = shards.flat();
  const loads = shards.flat().flatMap((node) => node.loads);
  const up = nodes.filter((node) => node.is_up).length + others.filter((node) => !node.trouble).length;
  const problems = status.failure ? [status.failure.message] : problemsOf(shards, others, status.latest);
  return (
    <main class="cluster">
      <div class={`verdict ${problems.length ? "bad" : "good"}`} role="status">
        <span class="dot" />
        <strong>{problems.length ? "Needs attention" : "All is well"}</strong>
        <span>{problems.join(" ")}</span>
      </div>
      <div class="tiles">
        <Tile label="Healthy nodes">{`${count(up)} of ${count(nodes.length + others.length)}`}</Tile>
        <Tile label="Rows arriving a second">{roughly(arrivalRate(inputs))}</Tile>
        <Tile label="Cores at work">{sum(loads).toFixed(1)}</Tile>
        <Tile label="Busiest thread">{percent(Math.max(0, ...loads))}</Tile>
        <Tile label="Views' state">{bytes(sum(nodes.map(bytesOf)))}</Tile>
      </div>
      <Panel title="Replicas" aside={<span class="quiet">Each block is a thread, filled by how busy it is.</span>}>
        <div class={`shards ${shards.length > MAX_CARDS ? "dense" : ""}`}>
          {shards.map((shard, number) => (
            <Shard nodes={shard} name={shards.length > 1 ? `${number}` : ""} />
          ))}
        </div>
      </Panel>
      <div class="column">
        {others.length > 0 && <Others nodes={others} />}
        <Refused inputs={inputs.latest} />
      </div>
    </main>
  );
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
          <span class="lag">{!isReplica ? leader : lag_ms == null ? "starting" : span(lag_ms)}</span>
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

function Others({ nodes }: { nodes: OtherNode[] }) {
  const roles = Map.groupBy(nodes, ({ name }) => name.replace(/-\d+$/, ""));
  return (
    <Panel title="The log and the gateways">
      <table>
        <tbody>
          {[...roles].map(([role, members]) => (
            <tr>
              <td>{role}</td>
              <td class="chips">
                {members.map(({ name, trouble }) => (
                  <span class={`badge ${trouble ? "bad" : "good"}`} title={trouble ?? "caught up"}>
                    {trouble ? "✕" : "✓"} {name}
                  </span>
                ))}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
    </Panel>
  );
}

function Refused({ inputs }: { inputs?: Input[] }) {
  const refusals = inputs?.flatMap((input) => input.refusals).sort((a, b) => b.time - a.time);
  return (
    <Panel title="Refused input">
      {refusals?.length === 0 && <Empty>Nothing has been refused.</Empty>}
      {refusals?.slice(0, 50).map(({ producer, table, code, batches, message, time }) => (
        <div class="refusal">
          <span class="badge warn">{code}</span>
          <strong class="clipped">{producer ?? "unnamed producer"}</strong>
          <span class="quiet">{`${count(batches)}× to ${table}, last ${span(client.now() - time)} ago`}</span>
          <p class="quiet">{message}</p>
        </div>
      ))}
    </Panel>
  );
}

function problemsOf(shards: Loaded[][], others: OtherNode[], { views, connectors, time }: Status) {
  const some = (names: string[], predicate: string) => {
    const more = names.length > MAX_NAMED ? ` and ${count(names.length - MAX_NAMED)} more` : "";
    return names.length ? [`${predicate}: ${names.slice(0, MAX_NAMED).join(", ")}${more}.`] : [];
  };
  const names = <T extends { name: string }>(all: T[], is: (each: T) => unknown) =>
    all.filter(is).map(({ name }) => name);
  const isUpToDate = (node: Loaded) => node.replica === node.name && (node.lag_ms ?? Infinity) <= STALE_MS;
  const alone = shards.filter((shard) => shard.length > 1 && shard.filter(isUpToDate).length < 2).length;
  return [
    ...some(
      names(shards.flat(), (node) => !node.is_up),
      "Down",
    ),
    ...others.filter(({ trouble }) => trouble).map(({ name, trouble }) => `${name}: ${trouble}.`),
    ...(alone ? [`${plural(alone, "shard")} without a second replica that could take over.`] : []),
    ...some(
      names(views, (view) => view.trouble),
      "Stopped",
    ),
    ...some(
      names(connectors, ({ kind, is_stalled }) => is_stalled && kind === "source"),
      "Sources that are not running (SHOW SOURCES says why)",
    ),
    ...some(
      names(connectors, ({ kind, is_stalled }) => is_stalled && kind === "sink"),
      "Sinks that are not running (SHOW SINKS says why)",
    ),
    ...some(
      names(views, ({ complete }) => complete && time - complete > STALE_MS),
      "Over a second behind",
    ),
  ];
}

function withLoads({ latest, earlier }: Polled<Status>): Loaded[][] {
  const before = new Map(earlier?.value.shards.flat().map((node) => [node.name, node.workers]));
  const loaded = (node: WorkerNode) => {
    const load = (busy_s: number, then = busy_s) => Math.max(busy_s - then, 0) / (earlier?.seconds ?? 1);
    return { ...node, loads: node.workers.map(({ busy_s }, at) => load(busy_s, before.get(node.name)?.[at]?.busy_s)) };
  };
  return latest!.shards.map((shard) => shard.map(loaded));
}

/** Returns rows per second, or zero if the number of gateways changed between the two polls, which would distort it. */
function arrivalRate({ latest, earlier }: Polled<Input[]>) {
  const rows = (inputs: Input[]) => sum(inputs.flatMap((input) => input.tables.map((table) => table.rows)));
  return latest && earlier?.value.length === latest.length
    ? Math.max(rows(latest) - rows(earlier.value), 0) / earlier.seconds
    : 0;
}

function bytesOf(node: WorkerNode) {
  return sum(node.workers.map((worker) => worker.bytes));
}
