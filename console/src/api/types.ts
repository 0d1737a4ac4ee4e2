// The API's answers, as docs/reference/http.md describes them. Times are commit times: milliseconds since the Unix epoch.

import type { Column } from "deltaflow-client";

export type { Answer, Column, Committed, Problem, Row } from "deltaflow-client";
/** The values that `SET` has changed, by name. */
export type Settings = Record<string, string>;
export type SortKey = { column: number; descending: boolean; nulls_first: boolean };

export type Head = { time: number; catalog_version: number; log: string; gateways: string[] };

export type Item = {
  name: string;
  kind: "table" | "view" | "materialized view";
  columns: Column[];
  sql?: string | null;
  reads?: string[];
  order?: SortKey[];
  has_hidden_order?: boolean;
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
  is_suspended: boolean;
  is_broken: boolean;
  skipped_rows: number;
  trouble: string | null;
};
export type WorkerNode = {
  name: string;
  is_up: boolean;
  is_in_order?: boolean;
  replica?: string | null;
  lag_ms?: number | null;
  checkpoint_age_ms?: number | null;
  workers: { busy_s: number; bytes: number }[];
};
export type Connector = {
  name: string;
  kind: "source" | "sink";
  system: "kafka" | "postgres" | "archive" | "table";
  relations: string[];
  status: "starting" | "snapshotting" | "running" | "failing" | "paused";
  is_stalled: boolean;
  refused_table: string | null;
  archive_table: string | null;
  refused_rows: number | null;
  missed: string | null;
  lag_records: number | null;
  lag_bytes: number | null;
  lag_ms: number | null;
  gateway: string | null;
  address: string | null;
  resource: string | null;
  error: string | null;
};
export type Status = {
  time: number;
  gateways: string[];
  log_silence_ms: number;
  wait: string | null;
  views: ViewStatus[];
  connectors: Connector[];
  operators: Record<string, { busy_s: number; rows: number; bytes: number; spilled_bytes: number }>;
  shards: WorkerNode[][];
};

export type ClusterNode = {
  name: string;
  role: string;
  host: string;
  zone: { name: string; shortfall: string | null } | null;
  state: "up" | "down" | "unresponsive";
  trouble: string | null;
  usage: {
    cpu_s: number;
    memory_bytes: number;
    disk_bytes: number;
    free_disk_bytes: number;
    is_disk_full: boolean;
    certificate_expires: number | null;
  } | null;
};

export type HistoryPoint = { time: number; freshness_ms: number; rows: number; memory_bytes: number };
export type History = { step_ms: number; points: HistoryPoint[] };

export type TableStatus = {
  name: string;
  rows: number | null;
  changes_per_minute: number | null;
  key: string[];
  is_append_only: boolean;
  event_time: string | null;
  version_column: string | null;
  lateness_ms: number | null;
  retention_ms: number | null;
};

/** A row of `SHOW SESSIONS`. */
export type Session = Record<"gateway" | "address" | "protocol" | "state" | "state_ms", string> &
  Record<"token" | "role" | "application" | "query" | "progress", string | null> & { id: number };
/** A row of `SHOW AUDIT LOG`. */
export type AuditRecord = Record<"time" | "gateway" | "kind" | "outcome" | "count", string> &
  Record<"token" | "address" | "protocol" | "detail", string | null>;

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
