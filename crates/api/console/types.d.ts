// The parts of the API's responses that the console uses, and its own shared types.

interface NodeStatus {
  id: string;
  site: string;
  roles: string[];
  url: string;
  /** Only the console sets `unreachable`. */
  state: "active" | "draining" | "down" | "stopped" | "unreachable";
  is_coordinator: boolean;
  partition_count: number;
  relays: string[];
}

interface NodeListing {
  /** The node that responded. */
  node: string;
  nodes: NodeStatus[];
}

interface Connectivity {
  is_isolated: boolean;
}

interface ClusterStatus extends NodeListing {
  partition_count: number;
  unowned_partition_count: number;
  loads: Record<string, { hot_entities: (EntityKey & { calls_per_second: number })[] }>;
  failovers: { host: string; partition_count: number; end_time_ms: number; duration_ms: number }[];
}

interface ActivitySample {
  time_ms: number;
  node_count: number;
  requests_per_second: number;
  commits_per_second: number;
  failures_per_second: number;
  latency_p50_ms: number | null;
  latency_p99_ms: number | null;
  archive_lag_seconds: number;
  confirmation_lag_seconds: number;
  object_store_errors_per_second: number;
  unarchived_bytes: number;
  cpu_cores: number;
  resident_bytes: number;
}

interface ActivityTotal extends ActivitySample {
  /** Whether a node is missing from the total. The console sets it. */
  isPartial?: boolean;
}

interface ClusterActivity {
  time_ms: number;
  interval_ms: number;
  history: ActivityTotal[];
  /** The newest total, unless it is outdated. The console sets it. */
  current?: ActivityTotal;
  object_store_error: string | null;
  nodes: Record<string, ActivitySample | undefined>;
  failures: Record<string, string>;
}

interface ClusterSnapshot {
  status: ClusterStatus;
  activity: ClusterActivity;
}

interface EntityKey {
  class: string;
  name: string;
}

interface EntityMetadata {
  sequence: number;
  commit_time_ms: number;
  alarm_time_ms: number | null;
}

interface EntityPage {
  entities: (EntityKey & EntityMetadata)[];
  next_cursor: string | null;
}

interface EntityDescription extends EntityMetadata {
  exists: boolean;
  size_bytes: number;
  applied_migration_count: number;
  deployed_migration_count: number | null;
  schema: { kind: string; name: string; sql: string }[];
}

interface EntityLocation {
  owner: string;
  epoch: number;
  relays: string[];
}

/** Keyed by the path after the entity's name. */
interface EntityResponses {
  "": { result: EntityDescription };
  "/location": EntityLocation;
}

/** `digits` is a number as the server wrote it. */
type SqlValue = null | string | { digits: string } | { $float: string } | { $base64: string };

interface SqlResponse {
  results: { columns: string[]; rows: SqlValue[][] }[];
  sequence: { digits: string };
}

type Content = Node | string;

interface Column<Row> {
  title: Content;
  isNumeric?: boolean;
  renderCell(row: Row): Content;
}

interface ChartSeries {
  label: string;
  field: keyof ActivitySample;
  color: "blue" | "green" | "amber" | "red";
}

/** `signal` aborts when the operator leaves the view. */
type ViewFactory = (parameters: URLSearchParams, signal: AbortSignal) => Content[];
