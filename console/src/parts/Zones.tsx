// The panel that says whether each of the cluster's zones could be lost. A cluster without zones has none.

import type { ClusterNode } from "../api/types";
import { Panel } from "./figures";

export function Zones({ nodes }: { nodes: ClusterNode[] }) {
  const zones = Map.groupBy(
    nodes.filter((node) => node.zone),
    (node) => node.zone!.name,
  );
  if (!zones.size) return null;
  return (
    <Panel title="Zones">
      <table>
        <thead>
          <tr>
            <th>Zone</th>
            <th class="number">Nodes up</th>
            <th>Could be lost</th>
          </tr>
        </thead>
        <tbody>{[...zones].sort(([a], [b]) => a.localeCompare(b)).map(line)}</tbody>
      </table>
    </Panel>
  );
}

function line([name, members]: [string, ClusterNode[]]) {
  const up = members.filter((node) => node.state === "up").length;
  const { shortfall } = members[0].zone!;
  const [text, tone] = !up ? ["lost", "bad"] : shortfall ? ["no", "warn"] : ["yes", "good"];
  return (
    <tr key={name}>
      <td>{name}</td>
      <td class="number">
        {up} of {members.length}
      </td>
      <td>
        <span class={`badge ${tone}`}>{text}</span> {up > 0 && <span class="quiet">{shortfall}</span>}
      </td>
    </tr>
  );
}
