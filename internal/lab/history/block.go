package history

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// A block holds consecutive records by column, so that like values compress
// together, and depends on no other block. All numbers are varints.
//
//	record count | length of each column | each column
//
// The columns are:
//
//	context     the kind; for KindKnown, kindCount plus the depth
//	time        difference from the previous record, in units of Resolution
//	controller  difference from the previous record
//	mask        bit i: field i differs from the previous record of this context
//	excluded    if the mask has excludedBit: a length and the IDs, or -k for the k-th last list that was written so
//	field i     if the mask has bit i: the difference
const (
	columnContext = iota
	columnTime
	columnController
	columnMask
	columnExcluded
	columnFirstField
	columnCount = columnFirstField + fieldCount

	fieldCount   = 48
	excludedBit  = 1 << fieldCount
	contextCount = int(kindCount) + model.MaxDepth + 1

	maxBlockRecords = 1 << 18
	// A block ends once its lists reach maxBlockExcludedBytes, which keeps it below maxBlockBytes.
	maxBlockExcludedBytes = 4 << 20
	maxBlockBytes         = 64 << 20
)

// Layout holds what differs between format versions.
type Layout struct {
	FieldCount int
	KindCount  Kind
	// MigrateRecord, unless it is nil, derives the fields that the format lacks.
	MigrateRecord func(*Record)
	// MigrateHeader, unless it is nil, does the same for a valid header.
	MigrateHeader func(*Header)
}

var currentLayout = Layout{FieldCount: fieldCount, KindCount: kindCount}

type fields [fieldCount]int64

func convertFlag(flag bool) int64 {
	if flag {
		return 1
	}
	return 0
}

// getFields lists the fields in the order of their columns. A new format version appends to them.
func getFields(r *Record) fields {
	return fields{
		int64(r.Hops), int64(r.Decision.Kilowatts), int64(r.Decision.Proposer),
		int64(r.Traffic.SentDatagrams), int64(r.Traffic.SentBytes), int64(r.Traffic.IngressDatagrams), int64(r.Traffic.LostDatagrams),
		int64(r.Traffic.HostDelay / Resolution), int64(r.Until / Resolution), int64(r.Slot),
		convertFlag(r.Decision.Present), int64(r.Decision.Round), int64(r.Fault),
		int64(r.Counts.Datagrams), int64(r.Counts.Bytes), int64(r.Counts.Calls), int64(r.Counts.Rounds), int64(r.Counts.Hops), convertFlag(r.Counts.Complete),
		int64(r.StealTime / Resolution),
		int64(r.Traffic.IngressBytes), convertFlag(r.Decision.HasOutput), int64(r.Decision.OutputKilowatts), convertFlag(r.Armed), convertFlag(r.Valid),
		int64(r.Peer), int64(r.Link.BudgetPerSlot), int64(r.Link.RoundTrip / Resolution),
		r.SlotCount, int64(r.Command), int64(r.ClockStep), int64(r.Traffic.SentOffers),
		int64(r.Epoch), int64(r.ClusterDigest), int64(r.ConfigurationHash), int64(r.ClockDriftPPM), int64(r.Traffic.QueueDelay / Resolution),
		int64(r.SourceIndex), int64(r.Window.Offset), int64(r.Window.Count), int64(r.Feeder.Point), int64(r.Feeder.Command),
		convertFlag(r.Feeder.IsOpen), convertFlag(r.Feeder.IsInhibited), convertFlag(r.Feeder.IsMetered),
		int64(r.Feeder.Kilowatts), int64(r.Feeder.MeteredKilowatts), int64(r.MissingCount),
	}
}

func setFields(r *Record, f *fields) {
	r.Hops, r.Until, r.Slot, r.Fault = uint8(f[0]), time.Duration(f[8])*Resolution, model.Slot(f[9]), Fault(f[12])
	if f[8] == int64(model.Never/Resolution) {
		r.Until = model.Never
	}
	r.Decision = model.Decision{Proposal: model.Proposal{Kilowatts: uint32(f[1]), Proposer: model.NodeID(f[2]), Present: f[10] != 0}, Round: uint8(f[11])}
	r.Traffic = Traffic{
		SentDatagrams: uint32(f[3]), SentBytes: uint32(f[4]), IngressDatagrams: uint32(f[5]), LostDatagrams: uint32(f[6]),
		HostDelay: time.Duration(f[7]) * Resolution,
	}
	r.Counts = model.Counts{
		Datagrams: uint32(f[13]), Bytes: uint32(f[14]), Calls: uint32(f[15]), Rounds: uint8(f[16]), Hops: uint8(f[17]), Complete: f[18] != 0,
	}
	r.StealTime = time.Duration(f[19]) * Resolution
	r.Traffic.IngressBytes, r.Decision.HasOutput, r.Decision.OutputKilowatts = uint32(f[20]), f[21] != 0, uint32(f[22])
	r.Armed, r.Valid, r.Peer = f[23] != 0, f[24] != 0, model.NodeID(f[25])
	r.Link = LinkLimits{BudgetPerSlot: uint32(f[26]), RoundTrip: time.Duration(f[27]) * Resolution}
	r.SlotCount, r.Command = f[28], model.CommandKind(f[29])
	r.ClockStep, r.Traffic.SentOffers = time.Duration(f[30]), uint32(f[31])
	r.Epoch, r.ClusterDigest, r.ConfigurationHash = uint32(f[32]), uint32(f[33]), model.ConfigurationHash(f[34])
	r.ClockDriftPPM, r.Traffic.QueueDelay = uint32(f[35]), time.Duration(f[36])*Resolution
	r.SourceIndex, r.Window = uint8(f[37]), model.FeederWindow{Offset: int(f[38]), Count: int(f[39])}
	r.Feeder = Feeder{
		Point: uint8(f[40]), Command: model.FeederCommand(f[41]), IsOpen: f[42] != 0, IsInhibited: f[43] != 0,
		IsMetered: f[44] != 0, Kilowatts: int32(f[45]), MeteredKilowatts: int32(f[46]),
	}
	r.MissingCount = uint16(f[47])
}

// predictor holds the values from which a record's differences count.
type predictor struct {
	time, controller int64
	fields           [contextCount]fields
	excluded         [contextCount][]model.NodeID
	// lists holds each list whose IDs the block has.
	lists [][]model.NodeID
}
