// Divides what the operators cost among the views that read them.

import type { Polled } from "../api/poll";
import type { Plans, Status } from "../api/types";
import { sum } from "../format";

export type Cost = { cores: number; bytes: number };

export class Sharing {
  /** The ids of the operators that each view reads. */
  readonly needs = new Map<string, string[]>();
  /** The names of the views that read each operator. */
  readonly users = new Map<string, string[]>();

  constructor(readonly plans: Plans) {
    for (const [view, roots] of Object.entries(plans.views)) {
      // A set's iterator also visits the elements that are added during the loop, so this finds all inputs.
      const reached = new Set(roots);
      for (const id of reached) plans.operators[id].inputs.forEach((input) => reached.add(input));
      this.needs.set(view, [...reached]);
      for (const id of reached) (this.users.get(id) ?? this.users.set(id, []).get(id)!).push(view);
    }
  }

  /** An operator that several views read is divided equally among them, so that all views' shares add up. */
  share(view: string, status: Polled<Status>): Cost {
    const parts = (this.needs.get(view) ?? []).map((id) => ({
      ...costOf(id, status),
      users: this.users.get(id)!.length,
    }));
    return {
      cores: sum(parts.map(({ cores, users }) => cores / users)),
      bytes: sum(parts.map(({ bytes, users }) => bytes / users)),
    };
  }
}

/** Costs are not known while some shard has no worker that answers. */
export function areCostsKnown({ shards }: Status): boolean {
  return shards.every((nodes) => nodes.some(({ workers }) => workers.length));
}

export function costOf(operator: string, { latest, earlier }: Polled<Status>): Cost {
  if (!latest || !areCostsKnown(latest)) return { cores: NaN, bytes: NaN };
  const now = latest?.operators[operator];
  const then = earlier?.value.operators[operator];
  const cores = now && then ? Math.max(now.busy_s - then.busy_s, 0) / earlier!.seconds : 0;
  return { cores, bytes: (now?.bytes ?? 0) + (now?.spilled_bytes ?? 0) };
}
