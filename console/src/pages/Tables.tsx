// The Tables page, which shows what each table holds, how fast it changes, and what feeds and reads it.

import { client } from "../api/client";
import { useInputs, usePoll, useStatus } from "../api/poll";
import type { Catalog, Connector, Status, TableStatus } from "../api/types";
import { count, exactSpan, link, roughly, sum } from "../format";
import { Bar, Panel, Tile } from "../parts/figures";
import { History } from "../parts/History";
import { Refused } from "../parts/Refused";
import { Empty, PolledPage, Waiting } from "../parts/states";
import { LineageGraph } from "./Lineage";
import { connectorStanding } from "./standing";

export function Tables({ catalog, chosen }: { catalog: Catalog; chosen?: string }) {
  const polled = usePoll(() => client.get<TableStatus[]>("/v1/tables"), 2000, catalog);
  const status = useStatus();
  const refusals = useInputs().latest?.flatMap((input) => input.refusals);
  const tables = polled.latest;
  if (!tables || !status.latest)
    return <Waiting what="Asking the workers" failure={polled.failure ?? status.failure} />;

  const table = tables.find(({ name }) => name === chosen);
  if (table) {
    const columns = catalog.items.find(({ name }) => name === chosen)?.columns ?? [];
    return (
      <PolledPage class="detail" polled={[polled, status]}>
        <h1>
          <a href="#tables">Tables</a> <span class="quiet">/</span> {table.name}
        </h1>
        <div class="tiles">
          <Tile label="Rows">{rowsOf(table)}</Tile>
          <Tile label="Changes a second">{rateOf(table)}</Tile>
          <Tile label="Rows are kept">{table.retention_ms === null ? "for ever" : exactSpan(table.retention_ms)}</Tile>
          <Tile label="Rows may be late by">
            {table.lateness_ms === null ? "any time" : exactSpan(table.lateness_ms)}
          </Tile>
        </div>
        <LineageGraph catalog={catalog} status={status.latest} focus={table.name} />
        <Panel title="Columns" aside={table.is_append_only && <span class="badge">append only</span>}>
          <table>
            <tbody>
              {columns.map(({ name, type }) => (
                <tr>
                  <td>{name}</td>
                  <td class="quiet">{type}</td>
                  <td class="number">
                    {table.key.includes(name) && <span class="badge">key</span>}
                    {table.event_time === name && <span class="badge">event time</span>}
                    {table.version_column === name && <span class="badge">version</span>}
                  </td>
                </tr>
              ))}
            </tbody>
          </table>
        </Panel>
        <Refused refusals={refusals?.filter((refusal) => refusal.table === table.name)} />
      </PolledPage>
    );
  }
  return (
    <PolledPage class="views" polled={[polled, status]}>
      <div class="tiles">
        <Tile label="Tables">{count(tables.length)}</Tile>
        <Tile label="Rows">{totalOf(tables.map((table) => table.rows))}</Tile>
        <Tile label="Changes a second">{totalOf(tables.map(({ changes_per_minute: rate }) => rate && rate / 60))}</Tile>
      </div>
      <TableList tables={tables} catalog={catalog} status={status.latest} />
      <div class="column">
        <History only={["input"]} />
        <Refused refusals={refusals} />
      </div>
    </PolledPage>
  );
}

function TableList({ tables, catalog, status }: { tables: TableStatus[]; catalog: Catalog; status: Status }) {
  const most = Math.max(...tables.map((table) => table.rows ?? 0));
  const sources = (table: string) =>
    status.connectors.filter(({ kind, relations }) => kind === "source" && relations.includes(table));
  return (
    <Panel title="Tables" aside={<span class="quiet">Rows and rates are the workers' estimates.</span>}>
      {!tables.length ? (
        <Empty>
          There are no tables. <a href="#sql">Make one.</a>
        </Empty>
      ) : (
        <table>
          <thead>
            <tr>
              <th colSpan={2}>Table</th>
              <th class="number">Rows</th>
              <th class="number">Changes/s</th>
              <th class="number">Retention</th>
              <th class="number">Lateness</th>
              <th class="number">Views</th>
              <th>Source</th>
            </tr>
          </thead>
          <tbody>
            {tables
              .toSorted((a, b) => (b.rows ?? 0) - (a.rows ?? 0))
              .map((table) => (
                <tr key={table.name}>
                  <td>
                    <a href={link("tables", table.name)}>{table.name}</a>
                  </td>
                  <td class="gauge narrow">
                    <Bar share={(table.rows ?? 0) / most} />
                  </td>
                  <td class="number">{rowsOf(table)}</td>
                  <td class="number">{rateOf(table)}</td>
                  <td class="number">{table.retention_ms === null ? "–" : exactSpan(table.retention_ms)}</td>
                  <td class="number">{table.lateness_ms === null ? "–" : exactSpan(table.lateness_ms)}</td>
                  <td class="number">
                    {count(catalog.items.filter(({ reads }) => reads?.includes(table.name)).length)}
                  </td>
                  <td>
                    {sources(table.name).map((source) => (
                      <Source source={source} />
                    ))}
                  </td>
                </tr>
              ))}
          </tbody>
        </table>
      )}
    </Panel>
  );
}

function Source({ source }: { source: Connector }) {
  const { text, tone } = connectorStanding(source);
  return (
    <>
      <a href={link("sources", source.name)}>{source.name}</a> <span class={`badge ${tone}`}>{text}</span>{" "}
    </>
  );
}

const totalOf = (values: (number | null)[]) => (values.every((it) => it !== null) ? roughly(sum(values)) : "–");
const rowsOf = ({ rows }: TableStatus) => (rows === null ? "–" : roughly(rows));
const rateOf = ({ changes_per_minute: rate }: TableStatus) =>
  rate === null ? "–" : roughly(Math.round(rate / 6) / 10);
