// The JSON of the HTTP API, as docs/http-api.md describes it.

type Values = Record<string, unknown>;

interface ChainEvent {
  causesCutShort?: boolean;
  waitsLeftOut?: boolean;
  id: string;
  kind: "send" | "receive" | "start" | "stop" | "fail" | "dead-letter" | "persist" | "unhandled";
  node: string;
  service?: string;
  version?: string;
  actor: string | null;
  path?: string;
  actorClass?: string;
  thread?: string;
  step?: number;
  continuation?: boolean;
  message?: string;
  fields: Values;
  time: string;
  to?: string[];
  source?: string;
  caller?: string;
  remarks?: { kind: string; text: string }[];
  usualSources?: string[];
  trace?: { id: string; span: string; sampled: boolean };
  standing?: {
    order: "before" | "after" | "concurrent" | "earlier" | "later";
    fork?: string;
    text: string;
  };
}

interface Sighting {
  kind: string;
  event: "SEND" | "RECEIVE" | "START" | "FAIL" | "DEAD_LETTER" | "PERSIST" | "UNHANDLED";
  type: string;
  fields: { path: string; type: string }[];
}

interface Link {
  from: string;
  to: string;
  kind: "message" | "same-actor" | "found-gone";
}

type Part = "trigger" | "match" | "fork" | "leaves" | "furthest" | "end";

/** A link, or a way through the hidden events `via`. */
interface Path {
  from: string;
  to: string;
  kind: Link["kind"] | "path";
  via?: string[];
}

interface Outline {
  rows?: { event?: string; parts?: Part[]; note?: string; text?: string; folded?: string[] }[];
  links?: Path[];
  why?: string[];
}

interface Violation {
  id: string;
  rule: string;
  clause: number;
  clauseText: string;
  summary: string;
  bindings: Values;
  trigger: string;
  matches: string[];
  missing?: string;
  complete: boolean;
  assumptions?: string[];
  neverMatched?: boolean;
  noLossDiscounted?: boolean;
  noRootBetween?: boolean;
  triage?: string;
  ruleText?: string;
  hangsOn?: { gap: string; reason: string; node?: string; lostFrom?: string };
  settledAt: string;
  acknowledgedAt?: string;
  wallClocksAheadMs?: number;
  events: ChainEvent[];
  links: Link[];
}

/** A report that was asked for with its outline. */
type Outlined = Violation & { outline: Outline };

/** What tells the list of suspects from that of reports. */
interface Listing {
  noun: string;
  column: string;
  address: (search: Record<string, string>) => string;
  chain: (id: string) => string;
}

interface ReportPage {
  reports: Violation[];
  next?: string;
}

interface Group {
  id: string;
  rule: string;
  clause: number;
  shape: string[];
  matches: string[];
  count: number;
  first: string;
  last: string;
  example: string;
  mark?: { state: string; until?: string; note: string };
  everyMs?: number;
  versions?: { text: string[]; deploys: GroupDeploy[] };
}

interface GroupDeploy {
  service?: string;
  version: string;
  state: "seen" | "absent" | "other-groups" | "unknown";
  reports?: number;
  first?: string;
  last?: string;
}

interface ReportContext {
  group?: Group;
  links: { name: string; of: string; url: string }[];
}

interface Gap {
  id: string;
  rules: string[];
  from: string;
  to: string | null;
  reason: string;
  nodes?: string[];
  beforeJoining?: boolean;
  wallClocksAheadMs?: number;
  keys?: Values[];
  listsKeys?: boolean;
  keyRanges?: number[];
  checkedLate?: Record<string, number>;
  cause?: string;
  suspects?: Violation[];
  incident?: string;
  cause?: string;
}

/** The extent of all of one fault's gaps. Its head names the fault. */
interface Incident extends Gap {
  head: Gap;
  parts: Gap[];
}

interface GapPage {
  changes: { gap: Gap }[];
  next: number;
  more: boolean;
  lineage: string;
  stalled?: boolean;
}

interface LeftTriggers {
  through: string;
  rules: Record<string, { after: string; bySecond: Record<string, number> }>;
}

interface RuleFile {
  version: number;
  text: string;
}

interface RuleStatus {
  since: string;
  name: string;
  counts: {
    triggers: number;
    held: number;
    violated: number;
    unchecked: number;
    errors: string[];
    inexact?: boolean;
  };
  neverMatched: string[];
  deletedThrough?: string;
}

interface NodeStatus {
  name: string;
  state: "live" | "silent" | "exited" | "gone";
  since: string;
  intake?: string;
  problem?: string;
}

interface Status {
  monitor: string;
  lineage?: string;
  position?: number;
  formats: { ledger: number };
  now: string;
  checkedThrough: string | null;
  problem?: string;
  warning?: string;
  reports: number;
  gaps: number;
  openGaps: number;
  rulesVersion: number;
  neverRules: string[];
  deletedThrough?: string;
  rules: RuleStatus[];
  monitors: { name: string; up: boolean; leader: boolean; voter: boolean; state: string }[];
  nodes: NodeStatus[];
  off: { scope: "rule" | "node" | "fleet"; name: string }[];
}

/** One screen. It is refreshed when it opens, and then with each new status. */
interface View {
  title: string;
  element: HTMLElement;
  refresh(status: Status): Promise<void>;
  /** Takes back what it says of the present, since no monitor answers. */
  loseContact?(): void;
}

type Child = Node | string | false | null | undefined;
