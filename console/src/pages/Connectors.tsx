// The Sources and Sinks pages, which show whether each connector runs, how far behind it is, and why.

import { useStatus } from "../api/poll";
import type { Catalog, Connector } from "../api/types";
import { bytes, identifier, link, plural, some, span } from "../format";
import { Panel } from "../parts/figures";
import { Act, Problems } from "../parts/Problems";
import { Empty, PolledPage, Waiting } from "../parts/states";
import { LineageGraph } from "./Lineage";
import { connectorProblem } from "./problems";
import { connectorStanding } from "./standing";

type Props = { catalog: Catalog; chosen?: string };

const SYSTEMS = { kafka: "Kafka", postgres: "PostgreSQL", archive: "Archive", table: "Table" };
const EXAMPLES = {
  source: "CREATE SOURCE trucks INTO scans FROM KAFKA (brokers = 'kafka:9092', topic = 'scans');",
  sink: "CREATE SINK alerts FROM delayed_routes INTO KAFKA (brokers = 'kafka:9092', topic = 'alerts');",
};

export const Sources = (props: Props) => <Connectors kind="source" {...props} />;
export const Sinks = (props: Props) => <Connectors kind="sink" {...props} />;

function Connectors({ kind, catalog, chosen }: Props & { kind: Connector["kind"] }) {
  const status = useStatus();
  if (!status.latest) return <Waiting what="Asking the gateways" failure={status.failure} />;
  const connectors = status.latest.connectors.filter((connector) => connector.kind === kind);
  const shown = connectors.find(({ name }) => name === chosen) ?? connectors[0];
  const line = (connector: Connector) => {
    const { name, system, relations, address, resource, archive_table, gateway, status } = connector;
    const { text, tone } = connectorStanding(connector);
    const label = status === "paused" ? "Resume" : "Pause";
    return (
      <tr key={name} aria-selected={connector === shown}>
        <td>
          <a href={link(`${kind}s`, name)}>{name}</a>
        </td>
        <td>
          <span class={`badge ${tone}`}>{text}</span>
        </td>
        <td class="clipped">{some(relations)}</td>
        <td class="clipped">
          {SYSTEMS[system]} <strong>{archive_table ?? resource}</strong> <span class="quiet">{address}</span>
        </td>
        <td class="quiet">{gateway ?? "–"}</td>
        <td class="number">{lagOf(connector)}</td>
        <td class="number">
          <Act label={label} sql={`ALTER ${kind.toUpperCase()} ${identifier(name)} ${label.toUpperCase()}`} />
        </td>
      </tr>
    );
  };
  return (
    <PolledPage class="stack" polled={[status]}>
      <Problems problems={connectors.flatMap((connector) => connectorProblem(connector) ?? [])} />
      <Panel title={kind === "source" ? "Sources" : "Sinks"}>
        {!shown ? (
          <Empty>
            There are no {kind}s. A {kind} {kind === "source" ? "reads into tables from" : "writes views to"} Kafka or
            PostgreSQL:
            <code>{EXAMPLES[kind]}</code>
          </Empty>
        ) : (
          <table>
            <thead>
              <tr>
                <th>Name</th>
                <th>Status</th>
                <th>{kind === "source" ? "Into" : "From"}</th>
                <th>{kind === "source" ? "From" : "Into"}</th>
                <th>Runs on</th>
                <th class="number">Behind</th>
                <th />
              </tr>
            </thead>
            <tbody>{connectors.map(line)}</tbody>
          </table>
        )}
      </Panel>
      {shown && <LineageGraph catalog={catalog} status={status.latest} focus={`${kind} ${shown.name}`} />}
    </PolledPage>
  );
}

function lagOf({ lag_records, lag_bytes, lag_ms }: Connector) {
  if (lag_records !== null) return plural(lag_records, "record");
  if (lag_bytes !== null) return bytes(lag_bytes);
  return lag_ms === null ? "–" : span(lag_ms);
}
