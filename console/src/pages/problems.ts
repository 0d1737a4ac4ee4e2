// Turns the status of a cluster into a list of problems, each with what to do about it. The runbook has the same advice.
//
// Causes come before their effects, and an effect is left out if its cause explains it, so the first problem is the one
// to fix.

import { client } from "../api/client";
import type { Catalog, ClusterNode, Connector, Status, ViewStatus } from "../api/types";
import { bytes, identifier, link, plural, roughly, some, span } from "../format";
import { STALE_MS } from "../parts/figures";

export type Problem = {
  tone: "bad" | "warn";
  title: string;
  /** What the engine itself says. */
  evidence?: string | null;
  advice: string;
  /** A shell command to copy. */
  command?: string;
  /** A statement that the console can run. */
  action?: { label: string; sql: string };
  href?: string;
};

/** A disk is nearly full if what is free is less than both this share of it and this many bytes. */
const LOW_DISK_SHARE = 0.1;
const LOW_DISK_BYTES = 5e9;
/** A sink reports its progress every few seconds, so a smaller lag than this means nothing. */
const SINK_BEHIND_MS = 15_000;
const CERTIFICATE_WARNING_MS = 14 * 24 * 3600 * 1000;
const LOG_ROLES = ["etcd", "store", "sequencer"];

const WITHOUT: Record<string, string> = {
  worker: "Its shard needs one replica of two.",
  store: "A store stops if its disk has no room at all, so check that first. Input needs two stores of three.",
  etcd: "The log needs two members of three.",
  sequencer: "The log needs one sequencer.",
  gateway: "Its clients move to the other gateways.",
};
const WHEN_FULL: Record<string, string> = {
  store: "It takes no new input, and input stops if a second store fills.",
  worker: "It cannot save checkpoints or spill state.",
};

export function problemsOf(status: Status, nodes: ClusterNode[], catalog?: Catalog): Problem[] {
  const faults = [...absentNodes(nodes), ...disks(nodes)];
  const isLogStalled = status.log_silence_ms > STALE_MS;
  const isWorkerFaulty = nodes.some((node) => node.role === "worker" && isFaulty(node));
  const problems = [
    ...faults,
    ...(isLogStalled ? [stalledLog(status)] : []),
    ...(isLogStalled || isLogFaulty(nodes)
      ? []
      : catchingUp(nodes.filter((node) => !(status.wait && node.role === "gateway")))),
    ...(isLogStalled || isWorkerFaulty ? [] : replicas(status)),
    ...viewProblems(status.views, catalog),
    ...(isLogStalled || isWorkerFaulty ? [] : backfills(status.views)),
    ...(isLogStalled ? [] : status.connectors.flatMap((connector) => connectorProblem(connector) ?? [])),
    ...(isLogStalled ? [] : lateViews(status)),
    ...certificates(nodes),
  ];
  // A role that sees no view in the catalog, such as `monitor`, may not open their pages.
  if (catalog && !catalog.items.length) {
    for (const problem of problems) if (problem.href?.startsWith("#views")) delete problem.href;
  }
  return problems.sort((a, b) => Number(a.tone === "warn") - Number(b.tone === "warn"));
}

export const isFaulty = ({ state, usage }: ClusterNode) => state !== "up" || Boolean(usage?.is_disk_full);

/** While one node of the log is faulty, the others cannot confirm that they have caught up, through no fault of theirs. */
export const isLogFaulty = (nodes: ClusterNode[]) =>
  nodes.some((node) => LOG_ROLES.includes(node.role) && isFaulty(node));

export const isDiskLow = ({ usage }: ClusterNode) =>
  usage && (usage.is_disk_full || usage.free_disk_bytes < Math.min(LOW_DISK_SHARE * usage.disk_bytes, LOW_DISK_BYTES));

export const isBackfilling = ({ complete, trouble }: ViewStatus) => complete === null && !trouble;

export function backfillProgress({ absorbed_rows, backfill_percent }: ViewStatus) {
  return backfill_percent === null ? `${roughly(absorbed_rows ?? 0)} rows` : `${backfill_percent}%`;
}

export const BACKFILL_ADVICE =
  "A new view reads its tables' rows first, and its readers wait until it has. If its progress stands still, look for a join that matches too many rows. To stop it, drop the view.";

/** The problems of the views that are `listed`, by default all. With a `catalog`, a broken view names those behind it. */
export function viewProblems(views: ViewStatus[], catalog?: Catalog, listed = views): Problem[] {
  const broken = new Set(views.filter((view) => view.is_broken).map((view) => view.name));
  const reads = new Map(catalog?.items.map((item) => [item.name, item.reads ?? []]));
  const causesOf = (name: string): string[] => {
    const behind = new Set(reads.get(name));
    // A set's loop also visits what is added during it.
    for (const each of behind) reads.get(each)?.forEach((read) => behind.add(read));
    return [...behind].filter((each) => broken.has(each));
  };
  const causes = new Map([...broken].map((name) => [name, causesOf(name)]));
  const depth = ({ name }: ViewStatus) => causes.get(name)?.length ?? 0;
  return listed
    .toSorted((a, b) => depth(a) - depth(b))
    .flatMap(({ name, trouble, is_suspended, is_broken, skipped_rows }): Problem[] => {
      const common = { tone: "bad" as const, evidence: trouble, href: link("views", name) };
      const alter = `ALTER MATERIALIZED VIEW ${identifier(name)}`;
      if (is_suspended) {
        const advice =
          "Neither it nor its readers give answers. Remove the cause and resume it, or else replace or drop it.";
        return [
          {
            ...common,
            title: `View ${name} is suspended`,
            advice,
            action: { label: "Resume", sql: `${alter} RESUME` },
          },
        ];
      }
      if (trouble) {
        const advice =
          "Keep the workers' logs and report this. To compute the view again, suspend it and then resume it.";
        return [
          {
            ...common,
            title: `View ${name} has stopped`,
            advice,
            action: { label: "Suspend", sql: `${alter} SUSPEND` },
          },
        ];
      }
      const cause = causes.get(name)?.find((each) => !causes.get(each)!.length);
      if (cause) {
        const advice = "Mend that view first. This one then recovers by itself, unless a row breaks it too.";
        return [{ ...common, title: `View ${name} reads ${cause}, which a row breaks`, advice }];
      }
      if (!is_broken && skipped_rows > 0) {
        const advice = "It answers without them. Its page finds them for an administrator. Correct or delete them.";
        return [{ ...common, tone: "warn", title: `View ${name} skips ${plural(skipped_rows, "row")}`, advice }];
      }
      const advice =
        "Its page finds the row for an administrator. Correct or delete it, and the view recovers by itself.";
      return is_broken ? [{ ...common, title: `A row breaks view ${name}`, advice }] : [];
    });
}

export function connectorProblem(connector: Connector): Problem | undefined {
  const { name, kind, status, error, lag_ms, address } = connector;
  const subject = `${kind === "source" ? "Source" : "Sink"} ${name}`;
  const system = { kafka: "Kafka", postgres: "PostgreSQL", archive: "the log", table: "the log" }[connector.system];
  const other = `${system}${address ? ` at ${address}` : ""}`;
  const cost = connector.system === "archive" ? " Meanwhile the log keeps expired rows for it, and so grows." : "";
  const href = link(`${kind}s`, name);
  if (status === "paused") {
    const action = { label: "Resume", sql: `ALTER ${kind.toUpperCase()} ${identifier(name)} RESUME` };
    return {
      tone: "warn",
      title: `${subject} is paused`,
      advice: `It moves no rows until it is resumed.${cost}`,
      action,
      href,
    };
  }
  if (status === "failing") {
    const advice = `Fix what the error names, or check ${other}. It retries by itself, and resumes where it stopped.${cost}`;
    return { tone: "bad", title: `${subject} is failing`, evidence: error, advice, href };
  }
  if (connector.is_stalled) {
    const advice = `It has yet to move a row. If that lasts, check that the gateways can reach ${other}.`;
    return { tone: "warn", title: `${subject} is still starting`, evidence: error, advice, href };
  }
  if ((lag_ms ?? 0) > SINK_BEHIND_MS) {
    const advice = `It reports no error. Unless its views are late, ${other} is slow, paused, or holding a lock that it needs.`;
    return { tone: "bad", title: `${subject} is ${span(lag_ms!)} behind`, advice, href };
  }
  if (connector.system === "table" && error) {
    const advice = "It writes the view's other rows. Correct the row, or alter the table so that it fits.";
    return { tone: "warn", title: `${subject} is passing over a row`, evidence: error, advice, href };
  }
  if (connector.missed) {
    const advice = "It has gone on without that. To clear this notice, drop the sink and create it again.";
    return { tone: "warn", title: `${subject} has missed rows`, evidence: connector.missed, advice, href };
  }
  if (connector.refused_rows) {
    const title = `${subject} has set aside ${plural(connector.refused_rows, "row")}`;
    const advice = `No view has them. The table ${connector.refused_table} says why. Fix the cause, and then delete them from that table.`;
    return { tone: "warn", title, advice, href: link("tables", connector.refused_table!) };
  }
}

function absentNodes(nodes: ClusterNode[]): Problem[] {
  const absent = nodes.filter(({ state }) => state !== "up");
  return [...Map.groupBy(absent, ({ role, state }) => `${role} ${state}`).values()].map((alike) => {
    const { name, role, state, host, usage } = alike[0];
    const subject = `${some(alike.map((node) => node.name))} ${alike.length > 1 ? "are" : "is"}`;
    const cause =
      state === "down"
        ? `Its process is not running on ${host}. Read its log, and start it.`
        : `It is paused, overloaded or cut off, or ${host} is off. Send it SIGCONT if it is paused, and otherwise check the network or restart it.`;
    return {
      tone: "bad",
      title: `${subject} ${state === "down" ? "down" : "not answering"}`,
      evidence: isDiskLow(alike[0])
        ? `When ${name} last answered, its disk had only ${bytes(usage!.free_disk_bytes)} free.`
        : null,
      advice: `${cause} ${WITHOUT[role] ?? ""}`,
      command: state === "down" ? `deltaflow cluster start DIR ${name}` : "deltaflow cluster status DIR",
    };
  });
}

function disks(nodes: ClusterNode[]): Problem[] {
  const low = nodes.filter((node) => node.state === "up" && isDiskLow(node));
  // Nodes that share a machine and a size of disk almost surely share the disk.
  return [...Map.groupBy(low, ({ host, usage }) => `${host} ${usage!.disk_bytes}`).values()].map((sharers) => {
    const { host, role, usage } = sharers[0];
    return {
      tone: usage!.is_disk_full ? "bad" : "warn",
      title: `The disk of ${some(sharers.map((node) => node.name))} is ${usage!.is_disk_full ? "full" : "nearly full"}`,
      evidence: `${bytes(usage!.free_disk_bytes)} of ${bytes(usage!.disk_bytes)} is free on ${host}.`,
      advice: `${(usage!.is_disk_full && WHEN_FULL[role]) || ""} Enlarge the disk or remove other files from it, but never the node's own. It recovers without a restart.`,
    };
  });
}

function stalledLog({ log_silence_ms, wait }: Status): Problem {
  return {
    tone: "bad",
    title: `The log has stood still for ${span(log_silence_ms)}`,
    evidence: wait && `The cluster is ${wait}.`,
    advice:
      "No input is accepted, and no answer advances. Bring back the missing nodes, first those that still have their disks. If none is missing, this gateway is cut off.",
  };
}

function catchingUp(nodes: ClusterNode[]): Problem[] {
  return nodes
    .filter((node) => node.trouble && !isFaulty(node))
    .map(({ name, trouble }) => ({
      tone: "warn",
      title: `${name} has not caught up`,
      evidence: trouble,
      advice: "It catches up by itself. Restart no other node until it has.",
    }));
}

function replicas({ shards }: Status): Problem[] {
  const behind = shards.flat().filter((node) => node.is_up && node.replica && !node.is_in_order);
  const isCurrent = (node: (typeof behind)[number]) =>
    node.replica === node.name && (node.lag_ms ?? Infinity) <= STALE_MS;
  const alone = shards.filter((shard) => shard.length > 1 && shard.filter(isCurrent).length < 2);
  if (!alone.length && !(shards[0].length > 1 && behind.length)) return [];
  return [
    {
      tone: "warn",
      title: alone.length
        ? `${plural(alone.length, "shard")} without a second replica that could take over`
        : `${plural(behind.length, "worker")} could not restart from a checkpoint`,
      evidence: behind.length
        ? `Catching up, or without a checkpoint: ${some(behind.map((node) => node.name))}.`
        : null,
      advice: "A replica catches up by itself. Restart no other worker of its shard until it has.",
      command: "deltaflow cluster status DIR",
    },
  ];
}

function backfills(views: ViewStatus[]): Problem[] {
  const waiting = views.filter(isBackfilling);
  if (!waiting.length) return [];
  const isOne = waiting.length === 1;
  return [
    {
      tone: "warn",
      title: isOne ? `View ${waiting[0].name} is backfilling` : `${plural(waiting.length, "view")} are backfilling`,
      evidence: `Read so far: ${some(waiting.map((view) => `${backfillProgress(view)} for ${view.name}`))}.`,
      advice: BACKFILL_ADVICE,
      href: isOne ? link("views", waiting[0].name) : "#views",
    },
  ];
}

function lateViews({ views, time, wait }: Status): Problem[] {
  const running = views.filter(({ trouble, complete }) => !trouble && complete);
  const late = running.filter(({ complete }) => time - complete! > STALE_MS);
  if (!late.length) return [];
  return [
    {
      tone: "bad",
      title: `${plural(late.length, "view")} over a second behind`,
      evidence: wait ? `The cluster is ${wait}.` : some(late.map((view) => view.name)),
      advice:
        late.length < running.length
          ? "Other views keep up, so these are too costly, or their shard is in trouble. Simplify or suspend them."
          : "If a worker is missing, bring it back. If the threads are all busy, drop the costliest views or add workers.",
      href: "#views",
    },
  ];
}

function certificates(nodes: ClusterNode[]): Problem[] {
  const leftMs = ({ usage }: ClusterNode) => (usage?.certificate_expires ?? Infinity) - client.now();
  const due = nodes.filter((node) => leftMs(node) < CERTIFICATE_WARNING_MS);
  if (!due.length) return [];
  const left = Math.min(...due.map(leftMs));
  return [
    {
      tone: left > 0 ? "warn" : "bad",
      title: `The certificate of ${some(due.map((node) => node.name))} ${left > 0 ? `expires in ${span(left)}` : "has expired"}`,
      advice: "Renew it, and copy the new file over the old one. Nodes load it without a restart.",
      command: "deltaflow certify DIR --renew",
    },
  ];
}
