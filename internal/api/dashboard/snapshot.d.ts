// The JSON forms of the types in snapshot.go, output.go and faults.go, which document the fields.

interface Controller {
  id: number;
  name?: string;
  zone: string;
  state: "live" | "weak" | "unlisted" | "unknown" | "fenced" | "down" | "paused" | "cut_off";
  roles?: string[];
  detail?: string;
}

interface Output { label: string; value: string; flags: { text: string; level: Level }[]; lines: string[] }
interface Snapshot extends Content { output: Output; controllers: Controller[]; is_roster_outdated: boolean }
interface FaultResult { message: string }
