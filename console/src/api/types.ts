// The API's answers, as docs/reference/http.md describes them. Times are commit times: milliseconds since the Unix epoch.

import type { Column } from "deltaflow-client";

export type { Answer, Column, Problem, Row } from "deltaflow-client";
export type SortKey = { column: number; descending: boolean; nulls_first: boolean };

export type Head = { time: number; catalog_version: number; gateways: string[] };

export type Item = {
  name: string;
  kind: "table" | "view" | "materialized view";
  columns: Column[];
  sql?: string;
  order?: SortKey[];
};
export type Catalog = { version: number; items: Item[] };

export type Plans = {
  operators: Record<string, { label: string; inputs: string[] }>;
  views: Record<string, string[]>;
};

export type ViewStatus = {
  name: string;
  complete: number | null;
  changes_per_s: number;
  absorbed_rows: number | null;
  backfill_percent: number | null;
  backfill_seconds_left: number | null;
  trouble: string | null;
};
export type WorkerNode = {
  name: string;
  is_up: boolean;
  replica?: string | null;
  lag_ms?: number | null;
  checkpoint_age_ms?: number | null;
  workers: { busy_s: number; bytes: number }[];
};
export type Status = {
  time: number;
  views: ViewStatus[];
  connectors: { name: string; kind: "source" | "sink"; is_stalled: boolean }[];
  operators: Record<string, { busy_s: number; rows: number; bytes: number; spilled_bytes: number }>;
  shards: WorkerNode[][];
};

export type OtherNode = { name: string; trouble: string | null };

export type Commonest = { column: string; value: string; share: number; values: number };
export type Refusals = {
  producer: string | null;
  table: string;
  code: string;
  batches: number;
  message: string;
  time: number;
};
export type Input = { tables: { name: string; rows: number; commonest: Commonest[] }[]; refusals: Refusals[] };
