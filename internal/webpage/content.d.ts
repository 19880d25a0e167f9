// The JSON forms of the types in elements.go and timeline.go, which document the fields.

type Level = "" | "good" | "warning" | "alarm";

interface Notice { level: Level; title: string; text: string }
interface Figure { label: string; value: string; note: string; level: Level }
interface Row { cells: string[]; level: Level; slot_index?: number }
interface Table { id: string; title: string; note: string; columns: string[]; rows?: Row[] }

type EncodedSlot = [
  outcome: number, setpointKilowatts: number | null, outputKilowatts: number | null, decisionMs: number | null, knownDepth: number,
  rounds: number, calls: number, datagrams: number, linkDatagrams: number, linkBudget: number, cause: string, faultCounts?: number[],
];

interface Limits { depth: number; max_faults: number; call_bound: number }

interface Timeline extends Limits {
  first_slot: number;
  slots?: EncodedSlot[];
  cluster_wide: boolean;
  earlier_limits?: (Limits & { end_index: number })[];
  fault_names?: string[];
}

interface Content {
  title: string;
  subtitle: string;
  notices?: Notice[];
  figures?: Figure[];
  timeline: Timeline;
  tables?: Table[];
}
