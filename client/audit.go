package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// MaxAuditEntries is the most entries in one reply of GET /v1/audit.
const MaxAuditEntries = 1000

// AuditAction is what a source requested.
type AuditAction string

// Audit actions.
const (
	AuditPropose   AuditAction = "propose"
	AuditWithdraw  AuditAction = "withdraw"
	AuditResume    AuditAction = "resume"
	AuditRelease   AuditAction = "release"
	AuditOrder     AuditAction = "order"
	AuditBlock     AuditAction = "block"
	AuditUnblock   AuditAction = "unblock"
	AuditConfigure AuditAction = "configure"

	AuditReleaseAbsent    AuditAction = "release_absent"
	AuditTestOrder        AuditAction = "test_order"
	AuditEnterMaintenance AuditAction = "enter_maintenance"
	AuditLeaveMaintenance AuditAction = "leave_maintenance"
	AuditSetInhibit       AuditAction = "set_inhibit"
	AuditClearInhibit     AuditAction = "clear_inhibit"

	AuditGroupOrder   AuditAction = "group_order"
	AuditGroupRaise   AuditAction = "group_raise"
	AuditGroupRelease AuditAction = "group_release"
	// AuditGroupLevels is no request, and has no source: the controller's output has got other levels, for any cause.
	AuditGroupLevels AuditAction = "group_levels"
)

// The states of a feeder. An entry with one of these has no source, and marks the start of that state.
const (
	// AuditFeederCommanded: the feeder has a command to open, but its breaker is not reported open.
	AuditFeederCommanded AuditAction = "feeder_commanded"
	// AuditFeederOff: the breaker is reported open after such a command.
	AuditFeederOff      AuditAction = "feeder_off"
	AuditFeederRestored AuditAction = "feeder_restored"
	// AuditFeederUnknown: the feeder was off where the record of a restored data directory ends, and has no later reading.
	AuditFeederUnknown AuditAction = "feeder_unknown"
)

// IsFeederState reports whether the action is the state of a feeder, and no request.
func (a AuditAction) IsFeederState() bool {
	return a == AuditFeederCommanded || a == AuditFeederOff || a == AuditFeederRestored || a == AuditFeederUnknown
}

// AuditOutcome is what became of a request.
type AuditOutcome string

// Audit outcomes. An accepted command has a second entry, with AuditDecided, AuditRefused or AuditUnknown. Maintenance has one only if it is refused after all.
const (
	AuditAccepted AuditOutcome = "accepted"
	AuditRefused  AuditOutcome = "refused"
	AuditDecided  AuditOutcome = "decided"
	AuditUnknown  AuditOutcome = "unknown"
)

// AuditEntry is one request that a controller received, a command that the cluster decided, or a feeder's new state.
type AuditEntry struct {
	// Sequence ascends from 1. A gap means that entries were dropped or have expired.
	Sequence int64     `json:"sequence"`
	Time     time.Time `json:"time"`
	// IsRewound is set if a later rewind has set aside the slot of Time. The entry is then from before that rewind, at an unknown time.
	IsRewound bool `json:"rewound,omitzero"`
	// Interface is "http", "modbus", "iec104" or "dnp3". Source is the token's name or the master's address.
	Interface string       `json:"interface"`
	Source    string       `json:"source"`
	Action    AuditAction  `json:"action"`
	Outcome   AuditOutcome `json:"outcome"`
	// SourceName is the source to which a setting of the controller maps the client of a proposal or withdrawal, if any.
	SourceName string `json:"source_name,omitempty"`
	// SetpointKilowatts and SlotCount are those of a proposal or an order.
	SetpointKilowatts *int64 `json:"setpoint_kw,omitzero"`
	SlotCount         int64  `json:"slot_count,omitzero"`
	HoldsUntilLowered bool   `json:"holds_until_lowered,omitzero"`
	// Groups and Amount are those of a command for groups, or of their test. For a release, Amount is the level that remains.
	Groups []string `json:"groups,omitempty"`
	Amount *Amount  `json:"amount,omitzero"`
	// From, Until, IsForced and KeepsSchedule are those of a GroupRequest or a GroupRelease.
	From          *time.Time `json:"from,omitzero"`
	Until         *time.Time `json:"until,omitzero"`
	IsForced      bool       `json:"force,omitzero"`
	KeepsSchedule bool       `json:"keep_schedule,omitzero"`
	// Levels has, with AuditGroupLevels, the groups whose level has changed. After a start it has all with a level.
	Levels []GroupLevel `json:"levels,omitempty"`
	// Controller is the target of a block or unblock.
	Controller *Site `json:"controller,omitzero"`
	// Feeder is the subject of a feeder's state or of an inhibit. It is empty for the inhibit of the whole site.
	Feeder string `json:"feeder,omitempty"`
	// With a feeder's state, LoadKilowatts is its pre-trip load, and ShedFeederCount the
	// number of the site's feeders that are commanded, off or unknown from this entry on.
	LoadKilowatts   int64 `json:"load_kw,omitzero"`
	ShedFeederCount int   `json:"shed_feeder_count,omitzero"`
	// ClockCorrectionCount, with a feeder's state, rises when the controller finds that it has dated such entries in the future.
	// The first entries with the new count repeat the states of all feeders that are not restored, and replace those entries.
	ClockCorrectionCount int `json:"clock_correction_count,omitzero"`
	// Origin is the controller that received a command, unless this one did. Such an entry has the outcome AuditDecided.
	Origin *Site `json:"origin,omitzero"`
	// Epoch is the one that a change of the configuration was to begin.
	Epoch int64 `json:"epoch,omitzero"`
	// Slot is the first slot that a proposal or withdrawal affects, or the CommandResult.Slot of a command.
	// With an Origin, it is the slot that decided the command.
	Slot  int64  `json:"slot,omitzero"`
	Error string `json:"error,omitzero"`
	// DecidedSlot is the slot that decided a command, if that precedes Slot.
	DecidedSlot int64 `json:"decided_slot,omitzero"`
	// SupersededCount is the number of earlier requests of the source that this one replaced before the same cut-off.
	SupersededCount int `json:"superseded_count,omitzero"`
}

// AuditQuery selects the newest Count entries that match.
type AuditQuery struct {
	Count int
	// Before, unless 0, is the lowest sequence number that does not match.
	Before int64
	// FirstSlot and LastSlot, unless 0, bound the slot of an entry's Time, inclusive.
	FirstSlot, LastSlot int64
	// CommandsOnly omits proposals, withdrawals and the feeders' states. FeedersOnly omits all but those states.
	CommandsOnly, FeedersOnly bool
}

// AuditPage is the reply of GET /v1/audit.
type AuditPage struct {
	// Entries is in ascending order. It has fewer than the requested count only if there are no older ones.
	Entries []AuditEntry `json:"entries"`
	// DamagedLineCount is the number of unreadable lines in the files that the query read, unless the entries around them lie
	// outside its slots. A read error counts as one.
	DamagedLineCount int `json:"damaged_line_count"`
}

// ListAuditEntries returns at most MaxAuditEntries entries of the controller's audit log.
func (c *Client) ListAuditEntries(ctx context.Context, query AuditQuery) (AuditPage, error) {
	path := fmt.Sprintf("/v1/audit?last=%d&before=%d&commands=%t", query.Count, query.Before, query.CommandsOnly)
	if query.FeedersOnly {
		path += "&feeders=true"
	}
	if query.FirstSlot != 0 || query.LastSlot != 0 {
		path += fmt.Sprintf("&from=%d&to=%d", query.FirstSlot, query.LastSlot)
	}
	return requestJSON[AuditPage](ctx, c, http.MethodGet, path, nil)
}
