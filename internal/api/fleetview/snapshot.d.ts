// The JSON form of Snapshot in page.go, which documents the fields.

interface Snapshot {
  title: string;
  subtitle: string;
  notices?: Notice[];
  figures: Figure[];
  holds: Table;
  zones: Table;
  sites: Table;
  zone_names: string[];
  has_feeders: boolean;
  max_setpoint_kw: number;
  output_note: string;
  order_note: string;
  replacement_note: string;
  step_note: string;
  command_problem: string;
}

/** An operator's command, with the texts of its confirmation. */
interface Command { label: string; getEffect: () => string; method: string; path: string; body?: string }
