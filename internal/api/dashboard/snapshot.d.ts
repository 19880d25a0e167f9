// The JSON forms of the types in snapshot.go and page.go, which document the fields.

interface Slot {
  slot: number;
  state: "decided" | "refused" | "pending";
  setpoint_kw: number | null;
  decision_ms: number | null;
  known_depth: number;
  rounds: number;
  datagrams: number;
}

interface Controller {
  id: number;
  name?: string;
  zone: string;
  state: "live" | "weak" | "unlisted" | "fenced" | "down" | "paused" | "cut_off";
  roles?: string[];
  detail?: string;
  fault_count?: number;
}

interface Figure {
  label: string;
  value: string;
  alarm?: boolean;
}

interface ReceivedSnapshot {
  title: string;
  subtitle?: string;
  cluster_wide: boolean;
  depth: number;
  slots: Slot[] | null;
  controllers: Controller[];
  figures?: Figure[];
  alerts?: string[];
  gossip_call_bound: number;
}

/** A ReceivedSnapshot with an empty list for each absent one. */
type Snapshot = ReceivedSnapshot & { slots: Slot[]; figures: Figure[]; alerts: string[] };

interface PageData {
  has_controls: boolean;
  report: ReceivedSnapshot | null;
}
