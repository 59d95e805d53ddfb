// The JSON of GET /trace, as docs/trace.md describes it.

interface Story {
  from: string;
  to: string;
  recordsFrom?: string;
  events: ChainEvent[];
  links: Link[];
  outline?: Outline;
  matches: string[];
  focus?: string;
  verdicts: StoryVerdict[];
  losses: StoryLoss[];
  notes: string[];
  next?: string;
  progress?: { job: string; searchedBackTo: string; waiting: boolean };
}

interface StoryVerdict {
  trigger: string;
  rule: string;
  clause: number;
  outcome: "held" | "violated" | "suspect" | "unchecked" | "open" | "not-violated" | "unknown";
  id?: string;
  bindings?: Values;
}

interface StoryLoss {
  from: string;
  to: string;
  nodes: string[];
  reason: string;
}

/** What a diagram draws. For a story, `trigger` is the event from which times are counted. */
type Drawn = Pick<
  Outlined,
  "events" | "links" | "outline" | "trigger" | "matches" | "missing" | "clauseText"
> & { story?: Story };
