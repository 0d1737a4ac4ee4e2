// Shows a query's result or a live view, with a switch between a table and a chart.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { useLive } from "../api/live";
import type { Column, Item, Row } from "../api/types";
import { plural } from "../format";
import { Freshness, isStale, Panel, Switch } from "./figures";
import { RowChart, RowTable, sorted } from "./Rows";
import { Trouble, Waiting } from "./states";

type Props = { title: string; note: ComponentChildren; columns: Column[]; rows: Row[] };

export function Result({ title, note, columns, rows }: Props) {
  const [shape, setShape] = useState("Table");
  const aside = (
    <>
      {note}
      <span class="quiet">{plural(rows.length, "row")}</span>
      <Switch choices={["Table", "Chart"]} chosen={shape} onChange={setShape} />
    </>
  );
  const Shape = shape === "Table" ? RowTable : RowChart;
  return (
    <Panel title={title} aside={aside}>
      <Shape columns={columns} rows={rows} />
    </Panel>
  );
}

export function Watch({ view: { name, columns, order = [] } }: { view: Item }) {
  const { views, complete, failure } = useLive([name]);
  const copy = views?.[name];
  if (!copy || failure) return <Waiting what={`Opening ${name}`} failure={failure} />;
  const [message] = copy.errors();
  if (message)
    return <Trouble problem={{ message, hint: "A row breaks this view. It recovers when that row goes." }} />;
  return (
    <div class={`fill ${isStale(complete) ? "stale" : ""}`}>
      <Result
        title={name}
        note={<Freshness complete={complete} />}
        columns={columns}
        rows={sorted(copy.rows(), columns, order)}
      />
    </div>
  );
}
