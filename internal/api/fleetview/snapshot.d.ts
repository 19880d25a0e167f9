// The JSON form of Snapshot in page.go, which documents the fields.

interface Snapshot {
  title: string;
  subtitle: string;
  notices?: Notice[];
  figures: Figure[];
  holds: Table;
  zones: Table;
  sites: Table;
  groups: Table;
  slot: number;
  order_kw: number | null;
  group_states?: GroupState[];
  zone_names: string[];
  has_feeders: boolean;
  max_setpoint_kw: number;
  output_note: string;
  order_note: string;
  replacement_note: string;
  step_note: string;
  command_problem: string;
}

interface GroupState { name: string; load_kw: number; level_kw?: number; order_count?: number }

/** The fields of client.CommandResult that the page reads. */
interface CommandReply {
  slot: number;
  not_armed_reason?: string;
  groups?: { name: string; level_kw: number | null; missing_kw: number | null; orders: unknown[] }[];
}

/** An operator's command, with the texts of its confirmation. */
interface Command {
  label: string;
  getEffect: () => string;
  method: string;
  path: string;
  body?: string;
  isForGroup?: boolean;
  /** Tells whether a later snapshot still has the command's effect. */
  isInForce?: (snapshot: Snapshot, reply: CommandReply) => boolean;
}
