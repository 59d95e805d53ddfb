interface Progress {
  job: string;
  from: string;
  to: string;
  reached: string;
  waiting: boolean;
}

interface MapEdge {
  from: string;
  message: string;
  to: string;
  count: number;
  medianMicros?: number;
  p99Micros?: number;
  afterMicros?: number;
}

interface Mapped {
  from: string;
  to: string;
  shareRead: number;
  flows?: number;
  edges: MapEdge[];
  notes: string[];
}

interface Proposal {
  rule: string;
  kind: "race" | "exception" | "always";
  text: string;
  evidence: string[];
  example?: Outlined;
}

interface Suggested {
  declarations: string;
  proposals: Proposal[];
  keys: { field: string; messages: number; kinds: number; isShown: boolean }[];
  notes: string[];
}

interface TriedRule {
  rule: string;
  triggers: number | null;
  held: number | null;
  violated: number | null;
  unchecked: number | null;
  open?: number;
  cannotBeJudged?: string;
  from?: string;
  gaps: { reason: string; from: string; to: string; hidesTriggers: boolean }[];
  notes: string[];
  groups: { clause: number; count: number; first: string; example?: Outlined }[];
  suspect?: Outlined;
}

interface Tried {
  from: string;
  to: string;
  rules: TriedRule[];
  warnings?: string[];
  notes: string[];
}
