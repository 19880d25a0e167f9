package wire

import "github.com/mistral-grid/gridpact/internal/protocol/model"

// FeederQuery is sent to the site that it names, or to the keeper for an absent one.
type FeederQuery model.FeederQuery

func (m *FeederQuery) code(c *coder) {
	c.codeUint32(&m.ID)
	c.codeNode(&m.Site)
	c.codeByte(&m.FirstPoint)
}

// FeederPage answers a FeederQuery.
type FeederPage model.FeederPage

func (m *FeederPage) code(c *coder) {
	c.codeFlags(&m.IsFromRow, &m.IsSiteInhibited)
	c.codeUint32(&m.QueryID)
	c.codeUint32(&m.Epoch)
	for _, load := range []*int64{&m.ShedKilowatts, &m.StrandedKilowatts, &m.AvailableKilowatts} {
		codeUnsigned(c, load, maxReportKilowatts)
	}
	c.codeByte(&m.NextPoint)
	codeList(c, &m.Feeders, model.MaxFeedersPerPage, c.codeFeederStatus)
}

func (c *coder) codeFeederStatus(status *model.FeederStatus) {
	reading := &status.Reading
	c.codeByte(&status.Point)
	c.codeFlags(&status.IsInhibited, &reading.HasKilowatts)
	codeUnsigned(c, &status.State, uint64(model.FeederStranded))
	codeUnsigned(c, &status.Command, uint64(model.FeederCommandClose))
	codeUnsigned(c, &reading.Breaker, uint64(model.BreakerClosed))
	codeMapped(c, &reading.Kilowatts, encodeZigzag(int64(reading.Kilowatts)), 2*model.MaxMeasuredKilowatts,
		func(encoded uint64) int32 { return int32(decodeZigzag(encoded)) })
}
